# Small findings about memory

| Finding | Outcome |
|---|---|
| `--batch-size 4K` takes 1.35 times the share | Reproduced, and [fixed](bugs/memory-exceeded-with-large-batches.md) |
| A million pairs of one amplicon do not finish in the least memory, and three million exceed it | Reproduced, and [fixed](bugs/amplicon-never-finishes-in-the-least-memory.md) |
| `ulimit -v` is not taken for a limit | Reproduced, and [fixed](bugs/limit-on-addresses-is-not-seen.md) |
| A host that lacks the assembly cannot refuse on its account | It now refuses once the team has saved the assembly, before anything is counted. So does one that had only a highly compressed file to go by: `an_assembly_that_turns_out_too_large_for_the_memory_is_refused` |
| A giant partition's distinct super-k-mers are outside the pool | They still must be in memory together, and evict all else. The only giants that were seen to exceed a limit came from the sample that missed the second mates, which is fixed |
| A task's bucket, and several lists, are outside the pool | The lists were not seen to exceed a limit. A bucket does if it holds [a contig of many megabases](bugs/long-contig-exceeds-memory.md), which is open |
