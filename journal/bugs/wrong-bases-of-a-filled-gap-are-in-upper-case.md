# Most wrong bases of a filled gap were in upper case

**Found by.** The developer of the long reads, a model.

**How it showed.** Of 227 wrong bases that Nanopore reads had left in the gaps, 181 were in upper case.

**Cause.** Any k-mer of the short reads counted as support. In a repeat, an error often gives the k-mer of another copy.

**Fix.** A base is in upper case only if the long reads were sure of it too, by the confidence from which no k-mer may change it. No base changes.
Each cell has the errors in upper case, and the share of the gaps in lower case, in simulated genomes of 3 Mb as minimap2 aligns them:

| Upper case needs a k-mer, and | `wheat`, 3x Nanopore, 281 errors | `wheat`, 3x HiFi, 34 | Inbred `plant`, 5x Nanopore, 20 |
|---|---|---|---|
| Nothing else | 169; 2% | 5; 2.0% | 20; 0% |
| A confidence of 9, if its seed has rival k-mers | 7; 18% | 1; 2.5% | 1; 7% |
| **A confidence of 9** | **2; 19%** | **1; 2.5%** | Not run |
| A confidence of 10 | 2; 20% | 0; 6% | Not run |
| A confidence of 12 | 1; 32% | Not run | 1; 12% |

I had expected the rivals to spare much, but nearly every gap is a repeat. And an error can make the private seed of another copy, which has no rival.

**Test.** `the_wrong_bases_of_gaps_in_repeats_are_in_lower_case`.

**Cost.** Far more right bases are in lower case, and `unsupported_bases` counts those too. An error that two reads share stays in upper case.
