# A loop that `set -e` ends at `head` passed as a whole pipe

**Found by.** The developer of the readers, a model, as the cost of [excusing the code 141](head-in-a-substitution-is-refused-under-pipefail.md).

**How it showed.** Under `set -eo pipefail`, `<(for f in a b; do zcat $f | head -n 8000; done)` gave only the first file's reads, with exit 0.

**Cause.** The shell ends at the first pipeline, with 141. Its pipe, its processes and its code are those of `<(zcat a | head -n 8000)`, which is whole.

| Option | Why, or why not |
|---|---|
| Refuse every 141 | It refuses the first reads of a file in any rule of Snakemake, which `4d8eec97` took |
| Keep `zcat` alive by draining its pipe | It changes the user's pipeline, and reads a whole file for its first lines |
| Read the shell's state from its memory | That needs the right to trace it |
| **Read the shell's script** | It is the only thing in which the two differ |

**Fix.** [`shell.rs`](../../crates/reads/src/shell.rs) looks at the shell's arguments and its script's file. Under `set -e`, the code is excused only if each `<(...)` with a pipeline has nothing else.
Outside of a substitution the script fails by that code anyway, so no working one is refused there. The message names the cause and `|| true`.

**Test.** `a_loop_that_set_e_ends_at_head_is_refused_and_one_pipeline_is_not`, and the unit tests of that file.

**Cost.** A whole pipe is refused if `head` ends the last of several commands under `set -e`, or if another substitution of the script has several.

**What is left.** The script is searched, and not parsed. A `set -e` that was typed, sourced or inherited is not seen, nor a loop in a function beside a sound substitution.
Those are among [the writers that fail further up](pipe-whose-producer-is-terminated-first-is-assembled.md).
