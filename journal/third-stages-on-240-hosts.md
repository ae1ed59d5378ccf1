# The third stages against the tail, on 240 hosts

**The questions.** With the known waits mended and fewer steps, how long does the full job take beside `a0476b4d`, calm and with a host lost? Does `--regroup` pay at this size? Are the bytes those of the run on 500 hosts?
