"""What the answers must be. Counts come from grep and Python, and contigs from the reference."""

import hashlib
import json
import os
import random
import subprocess
import tempfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from blackbox.workload import canonical, count_kmers, reverse_complement

K = 31
UNITIGS = ["-k", str(K), "--min-count", "2", "--unitigs"]
CONTIGS = ["-k", f"{K},63"]
PROBES = 400
SAMPLE_BYTES = 8 << 20


class Truth:
    """Kept in `cache`, since it takes minutes to find."""

    def __init__(self, thresh, files, assembly, cache, digest):
        self.files, self.assembly = files, assembly
        key = assembly + [[str(file), file.stat().st_size, file.stat().st_mtime] for file in files]
        known = json.loads(cache.read_text()) if cache.exists() else {}
        if known.get("key") != key:
            known = dict(key=key, digest=digest or _reference(thresh, assembly, files))
            known |= _count(files)
            cache.write_text(json.dumps(known))
        self.digest, self.counts, self.reads = known["digest"], known["counts"], known["reads"]

    def probes(self, dice, number):
        chosen = dice.choices(list(self.counts), k=number)
        return [dice.choice([kmer, reverse_complement(kmer)]) for kmer in chosen]


def digest_of(out):
    """As `cat contigs.fa spectrum.tsv | sha256sum | cut -c1-16`."""
    digest = hashlib.sha256((out / "contigs.fa").read_bytes())
    digest.update((out / "spectrum.tsv").read_bytes())
    return digest.hexdigest()[:16]


def _reference(thresh, assembly, files):
    with tempfile.TemporaryDirectory() as out:
        subprocess.run([thresh, "reference", *assembly, "-o", out, *files], check=True)
        return digest_of(Path(out))


def _count(files):
    probes = _probes(files[0])
    patterns = "\n".join(probes + [reverse_complement(probe) for probe in probes])

    def scan(file):
        grep, bytewise = ["grep", "-F", "-e", patterns, file], os.environ | {"LC_ALL": "C"}
        found = subprocess.run(grep, capture_output=True, text=True, env=bytewise)
        lines = int(subprocess.check_output(["wc", "-l", file]).split()[0])
        counts = count_kmers(found.stdout.split(), K)
        return Counter({probe: counts[probe] for probe in probes}), lines // 4

    with ThreadPoolExecutor(8) as pool:
        counts, reads = zip(*pool.map(scan, files))
    total = sum(counts, Counter())
    return dict(counts={probe: total[probe] for probe in probes}, reads=list(reads))


def _probes(file):
    """K-mers of reads, and the same with a miscall. Hot ones are left to the spectrum's digest."""
    dice = random.Random("probes")
    with open(file) as text:
        reads = text.read(SAMPLE_BYTES).split("\n")[1:-1:4]
    seen = count_kmers(reads, K)
    rare = dice.sample([kmer for kmer, count in seen.items() if count == 1], PROBES)
    miscalled = [kmer[:9] + dice.choice("ACGT") + kmer[10:] for kmer in rare[: PROBES // 4]]
    return sorted({canonical(kmer) for kmer in rare + miscalled})
