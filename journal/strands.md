# Counting strands, and the one test for errors

**The problem.** Cleaning and `evaluate` each told errors from sequence in several ways of their own, and all by counts alone. A sequencer's
frequent errors depend on the bases that it has just read, so they are on one strand. The table joined the strands before it counted.
It is the hot path of every job, and the strands were to cost a few percent at most.

## What to record

The test is in [`rules/src/trusted.rs`](../crates/rules/src/trusted.rs). The table gives the false 31-mers that pass it, and the true ones that were read three
times and fail it, each in a million true ones. The made-up samples have 300 kb with repeats, a circle of 60 copies, and 0.4% errors whose rate
depends on the context, log-normally with σ. Those of the real samples that pass include true differences from the reference.

| Sample | No strands | Seen on each strand | Within 4 standard deviations | **That, or a quarter on each** |
|---|---|---|---|---|
| 15x, σ 1 | 4,654; 112 | 1,961; 9,786 | 1,961; 9,786 | 1,961; 9,786 |
| 40x, even | 706; 0 | 543; 944 | 543; 1,009 | 543; 1,009 |
| 40x, σ 1 | 22,363; 0 | 13,032; 959 | 12,055; 980 | 12,055; 980 |
| 100x, σ 1.5 | 239,224; 0 | 89,004; 1,270 | 54,189; 2,713 | 54,330; 1,866 |
| Real *Pseudomonas*, 54x | 44,674; 0 | 5,531; 21,580 | 5,339; 25,365 | 5,339; 25,365 |
| Real human, 30x | 87,999; 0 | 84,802; 4,732 | 84,707; 4,859 | 84,707; 4,859 |
| Real wheat, 13x | 21,289; 0 | 7,122; 70,975 | 7,037; 74,152 | 7,037; 74,152 |

Two bits would do nearly as well at ordinary depths. In deep sequence an error has a few chance reads on its other strand too, and there counts let 39% fewer through.
The bits were only tried as a test on the counts. They need the same bit in each record, which is most of the cost that could be measured.

**Real reads fail far more often than simulated ones.** In *Pseudomonas*, 2.2% of the true k-mers have no read at all on one strand, at 54x. So a k-mer that
is not trusted must not leave the graph for that reason alone.

## Where it goes

| For the count | |
|---|---|
| A second word | Not built. A slot of the hash table would grow from 16 bytes to 24, and the runs above k=32 would add twice |
| Two halves of the word | Counts may not wrap at 2^32 |
| **The top 17 bits of the word, modulo 2^17** | Chosen. They wrap off the top, so one addition serves both, also for the differences of the runs. Strands are exact below a count of 131,072, and ignored beyond. The greatest count falls from 2^56 to 2^44, which is 27 times the bases of the largest job |

| For the record, whose 16 bits of header were all in use | |
|---|---|
| A bit of the number of k-mers | Not built. Records of over 31 k-mers are common at large k, and each cut repeats k-1 bases |
| A bit of the partition | Not built. The largest jobs would need twice the shards |
| A buffer for each strand | Not built. It costs no bytes, but a sender's buffers only just fit its cache |
| **One base more** | Chosen. Records are padded to whole bytes, so it costs a quarter of a byte |

A merged record's weight takes three bytes instead of two. The graph is given how far one strand exceeds the other, which does not depend on the way in which a unitig is turned.

## The cost

`plant` at 10 Mb as three nodes, in the development build on a busy machine. The times are medians of five runs in turn, and single runs differ by 10%.

| | User CPU s | MB received | MB resident |
|---|---|---|---|
| `--unitigs -k 31`, before and after | 7.72, 7.76 | 347.8, 353.6 | 698, 732 |
| `--unitigs -k 83` | 7.53, 7.34 | 235.6, 237.6 | 975, 988 |
| The default, once | 23.4, 21.5 | 551.0, 557.3 | 666, 656 |

So 0.8 to 1.7% more bytes are sent, and the time is within the noise. Cutting is slow in that build, and hides the rest. By the table's own example, counting alone took
0.48 s for 0.41 at k=31 and 0.62 for 0.60 at k=83, as medians of five that spread by a third. A release build was not timed for this change alone. The contigs and the unitigs were the same bytes.

## The rate of errors

The test needs the mean count of one particular error. The prototype looked up neighbours for it, but a round has only its spectrum. Each way was tried on 75 exact
spectra, of nuclei, repeats and molecules from 500x to 30,000x.

| Way | What went wrong |
|---|---|
| The least rate whose errors give all singletons | The errors of a molecule stop being singletons, so two rates fit. It found 128 for 300 |
| The greatest such rate | It takes a nucleus for the errors of a molecule, and was up to 50 times too high |
| That, with no more recurring errors than the spectrum has at their count | Rates of 2 for 300 and of 15,365 for 3,300 |
| **The least, unless one molecule has three quarters of the reads and the errors of a far higher rate are there** | Within an eighth. Beside a molecule with nearly all reads, from half to 1.4 times the truth |
