# A whole copy on one host counted twice

**Found by.** It had been a documented limit, which the independent list of promises names.

**How it showed.** `all.fq copy.fq.gz` gave exit 0 and a warning, with every error seen twice. `reference` did not even warn.

**Cause.** The search for shared reads excused whole copies of one host, since `4d8eec97` documents that they count. It never compared the two files of one lane.

**Fix.** The excuse is gone, so the [sums of the saved reads](../knowing-a-source-by-its-reads.md) decide. First mates are held against second ones too, and `reference` takes the same sums.
`--allow-overlaps` counts both.

| Option | Why not |
|---|---|
| Count it once | Which of the two is dropped would show in the receipt, in `check` and in every resume. A copy is mostly there in place of a file that is now missing |
| Refuse at the start, by the first four records | Dark clusters give both mates the same first records. Those now draw only the early warning |
| Compare the streams of `submit` too | Their reads are acknowledged by then, and no stream can be left out. Equal batches of two clients are promised to count twice |

**Test.** `every_command_refuses_a_whole_copy_unless_that_is_allowed`, `mates_that_only_begin_alike_are_no_copies`.

**Independent check.** A tester, a model, had a lane of one pair of only N or G refused as a copy. Reads that begin with fewer than three different bases are now left out of the sums.

**Cost.** A command of `4d8eec97` that means a copy needs the option, as the changelog says. The refusal comes once the reads are saved. Each node reads one batch back for each lane of two pipes.
