"""Reads to assemble, and the right answers. Both are made when first needed, and kept."""

import hashlib
import shutil
import subprocess
from dataclasses import dataclass
from pathlib import Path

from .tools import call, debian, digest_of


@dataclass
class Reads:
    title: str
    files: list
    # The same reads in other files have the same answers.
    answers: Path


class Inputs:
    """A folder such as `wheat-100-1` that is already there is used as it is, whoever filled it with FASTQ files."""

    def __init__(self, thresh, folder, megabases, seed, given):
        self.thresh, self.folder, self.megabases, self.seed = thresh, folder, megabases, seed
        self.given = [path.resolve() for path in given or []]

    def plain(self, profile="wheat", scale=1):
        if self.given and (profile, scale) == ("wheat", 1):
            facts = [(path, path.stat().st_size, path.stat().st_mtime) for path in self.given]
            name = "given-" + hashlib.sha256(repr(facts).encode()).hexdigest()[:12]
            return Reads("given reads", self.given, self.made(name, lambda _: None))
        megabases = max(1, round(self.megabases * scale))
        options = ["--profile", profile, "--genome-size", f"{megabases}M", "--seed", self.seed, "--files", 16]
        simulate = lambda draft: call(self.thresh, "simulate", *options, "--no-genome", "-o", draft)
        folder = self.made(f"{profile}-{megabases}-{self.seed}", simulate)
        return Reads(f"{profile} {megabases} Mb", sorted(folder.glob("*.fq")), folder)

    def gzipped(self, reads, count):
        """The reads dealt into `count` files, each of them one ordinary gzip stream."""

        def compress(draft):
            for number in range(count):
                with open(draft / f"{number}.fq.gz", "wb") as out:
                    text = subprocess.Popen(["cat", *reads.files[number::count]], stdout=subprocess.PIPE)
                    subprocess.run([debian("pigz", "pigz")], stdin=text.stdout, stdout=out, check=True)
                    assert text.wait() == 0

        folder = self.made(f"{reads.answers.name}-gzip-{count}", compress)
        return Reads(f"{reads.title} in {count} gzip files", sorted(folder.glob("*.gz")), reads.answers)

    def answer(self, reads, k):
        """The digest of the reference's unitigs and spectrum."""
        kept, out = reads.answers / f"k{k}.sha256", reads.answers / "reference"
        if not kept.exists():
            call(self.thresh, "reference", "--force", "--unitigs", "--min-count", 2, "-k", k, "-o", out, *reads.files)
            kept.write_text(digest_of(out))
            shutil.rmtree(out)
        return kept.read_text()

    def made(self, name, make):
        folder, draft = self.folder / name, self.folder / "draft"
        if not folder.exists():
            shutil.rmtree(draft, ignore_errors=True)
            draft.mkdir(parents=True)
            make(draft)
            draft.rename(folder)
        return folder
