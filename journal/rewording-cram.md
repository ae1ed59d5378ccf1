# Rewording CRAM for its decoder

**The problem.** noodles 0.102 refuses three things that samtools writes: a copied stream of widths among the names, an empty read in a container without
unmapped bases, and a packed block with 256 values. It also hides whether a slice has a checksum.

| Option | Why, or why not |
|---|---|
| Version 0.104 | It mends only the first, and does not build with Rust 1.95, although it claims 1.91 |
| A patched copy of the library | We would have to keep all of it |
| htslib | The wheel should build with a C compiler alone |
| **Rewrite the few blocks in an equivalent form, before the library sees them** | It takes about 200 lines, decodes nothing, and can be deleted piece by piece |

[`container.rs`](../crates/reads/src/alignments/container.rs) does that to every container, so there is one path. It verifies each block's checksum before it writes a new one.

## Wrong guesses

- Empty blocks were first put in front of a slice's own, for the later to replace them. But the library takes the *first* block with the id of an embedded reference.
- We expected two gaps. The test of random files found the third within 30 seeds.
- All those files were from one version. Those of samtools 1.24 showed [a fourth](bugs/cram-whose-slice-spans-no-base-is-called-damaged.md).

With the first three, the 1,000 files of seeds 5,000 to 5,999 from samtools 1.16 gave their exact reads and pairs.

With all four, 1,000 new files, half from samtools 1.16 and half from 1.24, were counted by `thresh count`. 999 gave the very table of their reads as FASTQ. The other was refused, and neither version of samtools can read it either:
1.16 had written it under the profile `archive`.
