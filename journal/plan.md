# What `thresh plan` says, and what runs use

## The problem

An allocation is asked for before the job runs. The aim was estimates within 30% of what a run then uses.

The plan parses the first megabyte of each file, which gives bases and packed bytes, and scales that by the size of the
text. Memory comes from the model that nodes divide their own memory by (`crates/cluster/src/memory.rs`). What such a
sample cannot show is the coverage, so the model assumes a repetitive genome at 40x.

## A wrong guess

The first version was within 12% for `--unitigs`, but for the default assembly of 20 Mb of `wheat` it planned 101 MB of
disk where 320 MB were used. The model took the shards that are kept for cleaning to be two thirds of the first round's
super-k-mers. In fact they grow with k, because fewer super-k-mers repeat: 0.4 bytes for each base of the reads at k=31,
0.8 at 63, and 1.2 at 113 and 127. The model now goes by the last round.

With that mended, small jobs still spilled 85 to 150 MB on each node, while one of 100 Mb spilled 24 MB. I did not find
the cause; hash tables that borrow from the same budget are the likeliest. The plan adds a fitted term of at most 128 MiB.

## Against runs

`bench/plan.py` gives each run the memory that the plan names, and reports the node that uses most. Nodes have two
threads. Figures are MB, planned / used. The first seven rows are inputs that played no part in the fitting.

| Input | Nodes | Options | Memory | | Disk | |
|---|---|---|---|---|---|---|
| `noisy`, 30 Mb | 3 | unitigs, k=31 | 495 / 461 | +7% | 202 / 201 | +1% |
| | 5 | default | 476 / 437 | +9% | 256 / 340 | -25% |
| `diploid`, 30 Mb | 3 | unitigs, k=31 | 495 / 475 | +4% | 202 / 200 | +1% |
| | 5 | default | 476 / 419 | +14% | 256 / 216 | +18% |
| `haploid`, 5 Mb, gzip | 3 | unitigs, k=31 | 134 / 96 | **+39%** | 33 / 38 | -12% |
| | 5 | default | 142 / 103 | **+38%** | 51 / 66 | -22% |
| `skew`, 100 Mb | 6 | unitigs, k=31 | 790 / 576 | **+37%** | 337 / 335 | 0% |
| `wheat`, 100 Mb | 6 | default | 1,185 / 1,077 | +10% | 471 / 352 | **+34%** |
| | 6 | default, `--memory 500M` | 524 / 515 | +2% | 998 / 944 | +6% |
| `wheat`, 20 Mb | 4 | default | 408 / 329 | +24% | 235 / 251 | -6% |

The bases were within 1% each time. Sixteen of the twenty figures meet the aim, and the four that miss all ask for too
much. For the bacterium that is 40 MB of fixed allowances. In `skew`, senders combine the satellite's repeats, which
the model does not count on.

A run that is given far more memory also uses more, since its allocator then keeps what is freed: 710 MB for the last
row with `--memory 4G`. All these inputs have 150-base reads at 40x. Other coverages were not measured.
