#!/usr/bin/env python3
# Race: the job may end before six hosts have left it.
# Promise (P25, with P43): `--memory` is kept by spilling, or is refused at the start; and any survivors finish the job.
# Does: eight hosts evaluate an assembly of 200 Mb, each with a seventh more than the least memory that thresh names. Six are preempted
#   one after another. The two that are left take about a quarter more than their `--memory`, which a cgroup or Slurm would kill them for.
#   The excess grows with the assembly.
# Should: keep within the limit, or pause and say that more hosts are needed.
# Cause: what cannot spill grows with a node's share (`Workload::minimum_to_evaluate` and `own_bases` in crates/assembly/src/memory.rs),
#   and `Workload::nodes` is the number of peers, not the size of the present team. `evaluate` in crates/evaluate/src/lib.rs checks
#   that figure again in each epoch, but with the same number.
import json
import re
from pathlib import Path

from lib import CONTROL, Logs, finish, simulate

reads = simulate("sample", "--profile", "wheat", "--genome-size", "200M", "--coverage", 0.3)
command = ["evaluate", "--assembly", "sample/genome.fa", *reads, "-t", 1, "--pause-limit", 40, "-o", "out"]
asking = Logs()
asking.peer(0, 8, *command, "-m", "10M")
least = re.search(r"at least (\d+)M", list(asking)[-1]) or finish(2, "no least memory was named")
memory = int(least[1]) * 8 // 7

logs, left, epochs = Logs(), 8, set()
nodes = [logs.peer(rank, 8, *command, "-m", f"{memory}M") for rank in range(8)]
for line in logs:
    epoch = re.search(r"node 0 enters scatter at k=\d+ in epoch (\d+)", line)
    if epoch and epoch[1] not in epochs and left > 2 and not CONTROL:
        epochs.add(epoch[1])
        left -= 1
        nodes[left].terminate()
if not CONTROL and left > 2:
    finish(2, "the job ended too early")
if nodes[0].wait():
    finish(0 if nodes[0].returncode == 75 and "memory" in logs.lines[-1] else 2, logs.lines[-1])
peaks = [node["peak_rss_bytes"] >> 20 for node in json.loads(Path("out/run.json").read_text())["per_node"]]
finish(int(max(peaks) > memory), f"{len(peaks)} nodes with --memory {memory}M (the least is {least[1]}M) took up to {max(peaks)}M")
