# Our hash table and minimizer kernel against two crates

## The question

The table has a hash table and a minimizer kernel of its own, about 1,000 lines with `unsafe` in them. If `hashbrown` and
`simd-minimizers` were as fast, those lines should go.

## The comparison

The program is `bench/kernels` at commit `a560109`. It was built with `target-cpu=native`, and gives the best of seven
runs in the thread's CPU time. The machine was busy, but a second run agreed within 7%.

| Nanoseconds for each insert, with draining | Ours | `hashbrown` 0.17 |
|---|---|---|
| The k-mers of a partition: 8,000 distinct keys of one word | 5.2 | 10.0 |
| The super-k-mers of a shard at k=31: 250,000 keys of two words | 12.6 | 22.6 |
| The same at k=127: 120,000 keys of eight words | 25.3 | 62.2 |

| Nanoseconds for each base | Ours, AVX2 | Ours, AVX-512 | `simd-minimizers` 3.1 |
|---|---|---|---|
| k=31, m=12 | 0.79 | 0.70 | 2.11 |
| k=63, m=12 | 0.77 | 0.70 | 1.88 |
| k=111, m=13 | 0.92 | 0.74 | 1.81 |

Keys and bases are random. Both kernels were given one sequence of 4 million bases, and had to find the canonical
minimizer's value and the start of each super-k-mer. `hashbrown` used its default hasher and had room for all keys.

## The decision

We keep ours, which are about twice as fast. The likely reasons are narrow ones, and I did not measure them apart. Our
table never deletes, takes the same branch for new and known keys, and prefetches 128 slots at a time, which the interface
of a map cannot do. Our kernel needs only a minimizer's value and never its position. The crate also chooses its
instructions when it is compiled, and needs a window of odd length, which a junction does not have.
