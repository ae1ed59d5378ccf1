"""Reads to assemble, and the right answers. Both are made when they are first needed, and then kept."""

import hashlib
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

from .runs import call, debian, digest_of


@dataclass
class Reads:
    title: str
    files: list
    # Names these reads. The same reads in other files have the same name, and so the same answers.
    name: str


def fingerprint(*facts):
    return hashlib.sha256(repr(facts).encode()).hexdigest()[:12]


class Inputs:
    """A folder such as `wheat-100-1` that is already there is used as it is, whoever filled it with FASTQ files."""

    def __init__(self, args):
        self.args, self.folder = args, (args.inputs or args.work / "inputs").resolve()

    def plain(self, profile="wheat", scale=1):
        megabases, seed = max(1, round(self.args.megabases * scale)), self.args.seed
        if self.args.reads and (profile, scale) == ("wheat", 1):
            title, files = "given reads", [path.resolve() for path in self.args.reads]
        else:
            options = ["--profile", profile, "--genome-size", f"{megabases}M", "--seed", seed, "--files", 16]
            simulate = lambda draft: call(self.args.thresh, "simulate", *options, "-o", draft)
            folder = self.made(f"{profile}-{megabases}-{seed}", simulate)
            title, files = f"{profile} {megabases} Mb", sorted(folder.glob("*.fq"))
        return Reads(title, files, fingerprint([(path, path.stat().st_size, path.stat().st_mtime) for path in files]))

    def gzipped(self, reads, count):
        """The reads dealt into `count` files, each of them one ordinary gzip stream. Mates stay in step."""

        def compress(draft):
            for number in range(count):
                with open(draft / f"L{number // 2 + 1}_R{number % 2 + 1}.fq.gz", "wb") as out:
                    text = subprocess.Popen(["cat", *reads.files[number::count]], stdout=subprocess.PIPE)
                    subprocess.run([debian("pigz", "pigz")], stdin=text.stdout, stdout=out, check=True)
                    assert text.wait() == 0

        folder = self.made(f"{reads.name}-gzip-{count}", compress)
        return Reads(f"{reads.title} in {count} gzip files", sorted(folder.glob("*.gz")), reads.name)

    def answer(self, reads, assembly):
        """The digest of the reference's contigs and spectrum. Unlike unitigs, contigs can change with the build."""
        build = None if "--unitigs" in assembly else self.args.thresh.stat().st_mtime
        kept = self.args.work / f"answer-{reads.name}-{fingerprint(list(map(str, assembly)), build)}"
        if not kept.exists():
            with tempfile.TemporaryDirectory(dir=self.args.scratch) as out:
                call(self.args.thresh, "reference", "--log", "warn", *assembly, "-o", out, *reads.files)
                kept.write_text(digest_of(Path(out)))
        return kept.read_text()

    def made(self, name, make):
        folder, draft = self.folder / name, self.folder / f"{name}.draft"
        if not folder.exists():
            shutil.rmtree(draft, ignore_errors=True)
            draft.mkdir(parents=True)
            make(draft)
            draft.rename(folder)
        return folder
