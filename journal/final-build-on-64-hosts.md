# The final build on 64 hosts

**The questions.** How long does a 16 Gb accession at 13x take with 4 GB a host, beside `a0476b4d`? How many misjoins have 16 Gb of HiFi, now that the judge is mended, and how long do Hi-C and a relative in one gzip file take?
What is the main job's ratio to the release in three turns, and with a host lost? Are its totals and contigs right at full size?

Only 182 core-hours were left. That is eleven minutes of 240 hosts, of which starting them and making the reads take four. So all runs here have 64 hosts of 4 cores.
