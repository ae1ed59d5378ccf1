# A loop that `set -e` ends at `head` passed as a whole pipe (open in part)

**Found by.** The developer of the readers, a model, as the cost of [excusing the code 141](head-in-a-substitution-is-refused-under-pipefail.md).

**How it showed.** Under `set -eo pipefail`, `<(for f in a b; do zcat $f | head -n 8000; done)` gave only the first file's reads, with exit 0.

**Cause.** The shell ends at the first pipeline, with 141. Its pipe, its processes and its code are those of `<(zcat a | head -n 8000)`, which is whole.

| Option | Why, or why not |
|---|---|
| Refuse every 141 | It refuses the first reads of a file in any rule of Snakemake, which `4d8eec97` took |
| Keep `zcat` alive by draining its pipe | It changes the user's pipeline, and reads a whole file for its first lines |
| Read the shell's state from its memory | That needs the right to trace it |
| **Read the shell's script** | It is the only thing in which the two differ |

**Fix.** [`shell.rs`](../../crates/reads/src/shell.rs) looks at the shell's arguments and its script's file. The code is a failure if a pipeline with `head` has more after it: `&&`, or under `set -e` a command or the end of a loop. Outside of `<(...)`, only a loop that is piped counts.
The message names the cause and `|| true`.

**Test.** `a_loop_that_set_e_ends_at_head_is_refused_and_one_pipeline_is_not`, and the unit tests of that file.

**Independent check.** The first form refused under `set -e` unless each `<(...)` was one pipeline. A tester, a model, had it refuse six whole pipes, such as `<(for ...; done | head)` and a function, and got `&&` past it.
So the script must now show the harm, and not its absence. A second tester had whole pipes refused for a comment, and for `head` elsewhere in the script. That is why so little counts there.

**Cost.** A whole pipe with the code 141 is refused if another part of its script has such a substitution or a piped loop.

**What is left.** The script is searched, and not parsed. A `set -e` that was typed, sourced or inherited is not seen, nor `sed q`, `awk` or `seqkit head` in the place of `head`,
nor a `head` in a function, at the end of an `if`, in a loop that writes to a named pipe, or in a script that is itself the writer.
Those are among [the writers that fail further up](pipe-whose-producer-is-terminated-first-is-assembled.md).
[The script](../../tests/known/inputs/sourced-set-e-ends-a-pipe-at-head.py) is expected to fail.
