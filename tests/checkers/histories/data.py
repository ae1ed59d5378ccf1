"""Lanes of reads, and the right answers for any set of them. Counts are this module's own, and share nothing with thresh."""

import collections
import fcntl
import hashlib
import json
import os
import random
import re
import struct
import subprocess
import tempfile
from pathlib import Path

K, BATCH, LANES = 31, "16K", "abcdefg"
#: Other reads that a client may offer for lane x: x.fork begins as x does, x.short is its beginning, x.long goes on.
VARIANTS = ["fork", "other", "short", "long"]
OPTIONS = {
    "assemble": [],
    "unitigs": ["--unitigs", "--min-count", "2"],
    "serve": ["-k", str(K), "--no-trim"],
    "count": ["--min-count", "1"],
    "matrix": ["--min-count", "2"],
}
COMPARED = ["contigs.fa", "contigs.tsv", "alternates.fa", "scaffolds.fa", "scaffolds.agp", "spectrum.tsv"]
THRESH = os.path.abspath(os.environ.get("THRESH", "thresh"))
COMPLEMENTS = str.maketrans("ACGT", "TGCA")
back = lambda s: s.translate(COMPLEMENTS)[::-1]
sha = lambda data: hashlib.sha256(data).hexdigest()[:12]


def thresh(*arguments):
    return subprocess.run([THRESH, *map(str, arguments)], check=True, capture_output=True, timeout=300).stdout


def batches_in(data):
    """The ordinal, the hash and the end of each batch in a file of saved batches."""
    at = 0
    while (at := data.find(b"thresh\0\1", at)) >= 0 and at + 72 <= len(data):
        _, ordinal, _, flags, _, length, _ = struct.unpack_from("<7Q", data, at + 8)
        if not flags & 10 and at + 72 + length <= len(data):
            yield ordinal, sha(data[at + 72 : at + 72 + length]), at + 72 + length
        at += 72


class Data:
    def __init__(self, folder):
        self.folder = Path(folder)
        self.folder.mkdir(parents=True, exist_ok=True)

    def once(self, name, make):
        path = self.folder / name
        if not path.exists():
            with open(f"{path}.lock", "w") as lock:
                fcntl.flock(lock, fcntl.LOCK_EX)
                if not path.exists():
                    with tempfile.TemporaryDirectory(dir=self.folder) as scratch:
                        (Path(scratch) / "made").write_text(make(Path(scratch)))
                        os.rename(Path(scratch) / "made", path)
        return path

    def cached(self, name, make):
        return json.loads(self.once(name, lambda scratch: json.dumps(make(scratch))).read_text())

    def lane(self, name):
        """A file of interleaved pairs from a small diploid with repeats."""

        def pairs(seed, count):
            rng = random.Random(0)
            letters = lambda n: "".join(rng.choices("ACGT", k=n))
            repeat = letters(260)
            one = "".join(letters(2000) + repeat for _ in range(5)) + "AC" * 40 + letters(600)
            two = "".join(rng.choice("ACGT") if rng.random() < 0.004 else it for it in one)
            rng = random.Random(seed)
            noisy = lambda s: "".join(rng.choice("ACGTN") if rng.random() < 0.002 else it for it in s)
            for n in range(count):
                size = int(rng.gauss(420, 30))
                at = rng.randrange(len(one) - size)
                piece = rng.choice([str, back])(rng.choice([one, two])[at : at + size])
                yield "".join(f"@{seed}{n}/{m}\n{noisy(s[:150])}\n+\n{'I' * 150}\n" for m, s in ((1, piece), (2, back(piece))))

        def make(_):
            own, other = list(pairs(name[0], 500)), list(pairs(name[0].upper(), 500))
            return "".join(
                {"": own, "fork": own[:230] + other[230:], "other": other, "short": own[:300], "long": own + other[:100]}[
                    name[2:]
                ]
            )

        return self.once(f"{name}.fq", make)

    def counts(self, lane):
        def make(_):
            counts = collections.Counter()
            for read in self.lane(lane).read_text().split("\n")[1::4]:
                for piece in re.findall("[ACGT]+", read):
                    counts.update(min(it, back(it)) for it in (piece[at : at + K] for at in range(len(piece) - K + 1)))
            return counts

        return collections.Counter(self.cached(f"{lane}.counts", make))

    def batches(self, lane):
        """The hash of each of a lane's batches, as an undisturbed job saves them."""

        def make(scratch):
            job = subprocess.Popen(
                [
                    THRESH,
                    "count",
                    "--stream",
                    "s",
                    "--nodes",
                    "2",
                    "-t",
                    "2",
                    "-m",
                    "600M",
                    "--keep-state",
                    "--batch-size",
                    BATCH,
                    "-o",
                    scratch / "o",
                ],
                stderr=subprocess.DEVNULL,
            )
            thresh("submit", "-o", scratch / "o", "--stream", "s", "--interleaved", self.lane(lane))
            assert job.wait() == 0
            found = {it[:2] for file in scratch.glob("o/state/*/*/batches-*") for it in batches_in(file.read_bytes())}
            return [it[1] for it in sorted(found)]

        return self.cached(f"{lane}.batches", make)

    def table(self, lane):
        out = self.folder / f"table-{lane}"
        self.once(
            f"{lane}.counted",
            lambda _: thresh("count", "--min-count", 1, "-t", 1, "-m", "400M", "-o", out, self.lane(lane)).decode(),
        )
        return out

    def probes(self):
        def make(_):
            rng = random.Random(1)
            names = [*LANES, *(f"{it}.other" for it in LANES)]
            kmers = [rng.choice([str, back])(it) for lane in names for it in rng.sample(sorted(self.counts(lane)), 60)]
            return "".join(f">p\n{it}\n" for it in kmers + ["".join(rng.choices("ACGT", k=K)) for _ in range(20)])

        return self.once("probes.fa", make)

    def truth(self, kind, lanes):
        def make(scratch):
            each = [self.counts(it) for it in lanes] if kind in ("count", "matrix", "serve") else []
            total = collections.Counter()
            for it in each:
                total.update(it)
            truth = {"reads": sum(self.lane(it).read_text().count("\n") // 4 for it in lanes)}
            if kind == "count":
                return {**truth, "files": {"dump": sha("".join(f"{k}\t{total[k]}\n" for k in sorted(total)).encode())}}
            if kind == "matrix":
                rows = ((k, "".join(str(int(it[k] >= 2)) for it in each)) for k in sorted(total))
                return {"files": {"dump": sha("".join(f"{k}\t{bits}\n" for k, bits in rows if "1" in bits).encode())}}
            thresh(
                "reference",
                "-t",
                1,
                *OPTIONS[kind],
                "--interleaved",
                ",".join(str(self.lane(it)) for it in lanes),
                "-o",
                scratch / "o",
            )
            truth["files"] = describe(scratch / "o", kind)["files"]
            if kind == "serve":
                truth["answers"] = sha(
                    "".join(f"{it}\t{total[min(it, back(it))]}\n" for it in self.probes().read_text().split()[1::2]).encode()
                )
            return truth

        lanes = sorted(lanes)
        return self.cached(f"{kind}-{'+'.join(lanes)}.truth", make)


def last_file(kind):
    return {"count": "kmers.kmc_suf", "matrix": "kmers.table"}.get(kind, "contigs.fa")


def describe(out, kind):
    """What the judge needs to know of a finished OUT."""
    run = json.loads((out / "run.json").read_text()) if (out / "run.json").exists() else {}
    if kind in ("count", "matrix"):
        return {
            "reads": run.get("reads"),
            "files": {"dump": sha(subprocess.run([THRESH, "dump", out], capture_output=True).stdout)},
        }
    contigs = (out / "contigs.fa").read_text().split("\n")[1::2]
    return {
        "reads": run.get("reads"),
        "twice": len(contigs) - len({min(it, back(it)) for it in contigs}),
        "files": {it: sha((out / it).read_bytes()) for it in COMPARED if (out / it).exists()},
    }
