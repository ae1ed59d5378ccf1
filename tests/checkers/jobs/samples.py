"""Reads to assemble, and the right answers for them. Both are made once, and kept in a cache folder."""

import collections
import fcntl
import gzip
import hashlib
import json
import os
import random
import re
import shutil
import subprocess
from pathlib import Path

K = 31
BATCH_BYTES = 128 << 10
#: The options of jobs whose counts are checked. All other jobs are default assemblies.
COUNTED = ["-k", str(K), "--no-trim"]
#: The results that must equal the reference's, byte for byte.
RESULTS = ["contigs.fa", "contigs.tsv", "alternates.fa", "scaffolds.fa", "scaffolds.agp", "spectrum.tsv"]
GENOMES = {"wheat": "120k", "plant": "150k", "skew": "120k", "diploid": "800k"}
COMPLEMENT = bytes.maketrans(b"ACGT", b"TGCA")


def thresh():
    return os.path.abspath(os.environ["THRESH"])


def reverse_complement(letters):
    return letters.translate(COMPLEMENT)[::-1]


def describe_results(out):
    """What the judge needs to know of a finished OUT."""
    texts = {name: (out / name).read_bytes() for name in RESULTS if (out / name).exists()}
    contigs = texts["contigs.fa"].split(b"\n")[1::2]
    return {
        "files": {name: hashlib.sha256(text).hexdigest()[:16] for name, text in texts.items()},
        "spectrum": dict(line.split() for line in texts.get("spectrum.tsv", b"").decode().splitlines()),
        "repeated_contigs": len(contigs) - len({min(it, reverse_complement(it)) for it in contigs}),
    }


class Samples:
    """Two samples, A and B, of two lanes each: A1, A2, B1 and B2. The lane `A1-cut` is the first two fifths of A1."""

    def __init__(self, cache, profile):
        self.folder, self.profile = Path(cache) / profile, profile
        self.folder.mkdir(parents=True, exist_ok=True)

    def _once(self, name, make):
        """Gives the path of `name`, which the first process to ask for it makes."""
        path = self.folder / name
        with open(self.folder / f"{name}.lock", "w") as lock:
            fcntl.flock(lock, fcntl.LOCK_EX)
            if not path.exists():
                draft = self.folder / f"{name}.draft"
                shutil.rmtree(draft, ignore_errors=True)
                make(draft)
                draft.rename(path)
        return path

    def mates(self, lane):
        """The two gzip files of a lane."""

        def simulate(folder):
            options = ["--profile", self.profile, "--genome-size", GENOMES[self.profile], "--seed", str(ord(lane[0]))]
            run(["simulate", *options, "--files", "4", "--gzip", "-t", "1", "-o", folder])

        return [self._once(lane[0], simulate) / f"L{lane[1]}_R{mate}.fq.gz" for mate in (1, 2)]

    def interleaved(self, lane):
        def interleave(path):
            first, second = (gzip.open(it).readlines() for it in self.mates(lane))
            pairs = [b"".join(first[at : at + 4] + second[at : at + 4]) for at in range(0, len(first), 4)]
            path.write_bytes(b"".join(pairs[: len(pairs) * 2 // 5] if lane.endswith("-cut") else pairs))

        return self._once(f"{lane}.fq", interleave)

    def reads(self, lane):
        return self.interleaved(lane).read_bytes().split(b"\n")[1::4]

    def probes(self):
        """K-mers to look up: from all lanes, on either strand, hot, and random."""

        def choose(path):
            rng, kmers = random.Random(1), [b"G" * K, b"A" * K]
            for lane in ("A1", "A2", "B1"):
                for read in rng.sample(self.reads(lane), 200):
                    start = rng.randrange(len(read) - K + 1)
                    kmers.append(rng.choice([read, reverse_complement(read)])[start : start + K])
            kmers += [bytes(rng.choices(b"ACGT", k=K)) for _ in range(30)]
            path.write_text(json.dumps(sorted({it.decode() for it in kmers if not it.strip(b"ACGT")})))

        return json.loads(self._once("probes.json", choose).read_text())

    def truth(self, lanes, is_counted):
        """The reference's results for these lanes. If they are counted, also this module's own counts."""

        def work_out(path):
            out = path.with_suffix(".out")
            shutil.rmtree(out, ignore_errors=True)
            inputs = ",".join(str(self.interleaved(lane)) for lane in lanes)
            run(["reference", "-t", "1", *(COUNTED if is_counted else []), "--interleaved", inputs, "-o", out])
            truth = {"files": describe_results(out)["files"], "reads": sum(len(self.reads(it)) for it in lanes)}
            if is_counted:
                counts = count_kmers(read for lane in lanes for read in self.reads(lane))
                truth["spectrum"] = {str(count): str(n) for count, n in collections.Counter(counts.values()).items()}
                probes = map(str.encode, self.probes())
                truth["counts"] = {it.decode(): counts[min(it, reverse_complement(it))] for it in probes}
            path.write_text(json.dumps(truth))

        name = f"{'+'.join(sorted(lanes))}-{'counted' if is_counted else 'default'}.json"
        return json.loads(self._once(name, work_out).read_text())


def count_kmers(reads):
    """Counts canonical k-mers in the plainest way, sharing nothing with thresh."""
    counts = collections.Counter()
    for read in reads:
        for piece in re.findall(b"[ACGT]{%d,}" % K, read.upper()):
            back, n = reverse_complement(piece), len(piece)
            counts.update(min(piece[at : at + K], back[n - K - at : n - at]) for at in range(n - K + 1))
    return counts


def run(arguments):
    subprocess.run([thresh(), *map(str, arguments)], check=True, capture_output=True)
