"""Checks `thresh evaluate` from outside: against KMC's set operations, and against errors that were put there."""

import bisect
import itertools
import json
import random
import re
import subprocess
import sys

from .runs import CORES, debian

MANY_COPIES = 5
# By default KMC leaves out singletons and k-mers seen over 10^9 times, and caps all counts at 255.
UNCAPPED = ["-ci1", f"-cx{2**32 - 1}", f"-cs{2**32 - 1}"]
BASES_PER_ERROR = 10_000
FIGURES = ["k", "qv", "assembly_kmers", "unsupported_kmers", "kmers_solid", "solid_kmers_found"]


class Kmc:
    """Sets of k-mers with their counts, which are files in a job's folder."""

    def __init__(self, job, k):
        self.job, self.k, self.names = job, k, (f"set{number}" for number in itertools.count())

    def tools(self, *args):
        self.job.time(debian("kmc_tools", "kmc"), f"-t{CORES}", *args)

    def count(self, form, files):
        (self.job.folder / "list").write_text("".join(f"{file}\n" for file in files))
        self.job.time(debian("kmc", "kmc"), f"-k{self.k}", f"-t{CORES}", *UNCAPPED, form, "@list", "counted", ".")
        self.tools("transform", "counted", "sort", name := next(self.names))
        return name

    def combine(self, left, operation, right, *limits_of_right):
        """The k-mers keep their counts in `left`, except in a union."""
        if not self.size(left):
            # KMC can crash on an empty set.
            return right if operation == "union" else left
        keep = ["-ocleft"] if operation == "intersect" else []
        self.tools("simple", left, right, *limits_of_right, operation, name := next(self.names), *UNCAPPED, *keep)
        return name

    def size(self, kmers):
        self.tools("info", kmers)
        return int(re.search(r"total k-mers\s*:\s*(\d+)", self.job.log.read_text())[1])

    def spectrum(self, kmers):
        distinct, most = self.size(kmers), 1000
        while distinct:
            self.tools("transform", kmers, "histogram", "histogram", "-ci1", f"-cx{most}")
            rows = subprocess.check_output(["awk", "$2", self.job.folder / "histogram"]).splitlines()
            spectrum = dict(map(int, row.split()) for row in rows)
            if sum(spectrum.values()) == distinct:
                return spectrum
            most *= 10
        return {}

    def by_copies(self, kmers, assemblies, copies=()):
        """Splits a set by the copies in each assembly. Yields those, and the spectrum of each part."""
        if not assemblies:
            yield copies, self.spectrum(kmers)
            return
        first, *others = assemblies
        yield from self.by_copies(self.combine(kmers, "kmers_subtract", first), others, (*copies, 0))
        shared = self.combine(kmers, "intersect", first)
        for number in range(1, MANY_COPIES + 1):
            limits = [f"-ci{number}", *[f"-cx{number}"] * (number < MANY_COPIES)]
            yield from self.by_copies(self.combine(shared, "intersect", first, *limits), others, (*copies, number))


def evaluated(job, assemblies, files, *options):
    given = [word for path in assemblies for word in ("--assembly", path)]
    job.time(job.thresh, "evaluate", *given, *options, "--force", "--state-dir", job.state, "-o", job.out, *files)
    return json.loads((job.out / "run.json").read_text())


def table(path):
    return [tuple(map(int, line.split())) for line in path.read_text().splitlines() if line[0].isdigit()]


def compare_with_kmc(job, run, assemblies, files):
    """Exits unless every count is KMC's. Gives the number of lines of copies.tsv."""

    def check(what, ours, theirs):
        if ours != theirs:
            sys.exit(f"WRONG ANSWER: {what} is {str(ours):.200}, but KMC gives {str(theirs):.200}")

    kmc = Kmc(job, run["k"])
    reads, each = kmc.count("-fq", files), [kmc.count("-fm", [path]) for path in assemblies]
    both = kmc.combine(each[0], "union", each[1]) if each[1:] else each[0]
    occurrences = lambda kmers: sum(count * number for count, number in kmc.spectrum(kmers).items())
    solid = lambda kmers: sum(number for count, number in kmc.spectrum(kmers).items() if count >= run["min_count"])
    check("spectrum.tsv", {count: n for count, n in table(job.out / "spectrum.tsv") if n}, kmc.spectrum(reads))
    check("kmers_solid", run["kmers_solid"], solid(reads))
    for figures, kmers in zip([*run["assemblies"], run], [*each, both]):
        unsupported = kmc.combine(kmers, "kmers_subtract", reads)
        check("assembly_kmers", figures["assembly_kmers"], occurrences(kmers))
        check("unsupported_kmers", figures["unsupported_kmers"], occurrences(unsupported))
        check("solid_kmers_found", figures["solid_kmers_found"], solid(kmc.combine(reads, "intersect", kmers)))
    rows = [(0, *copies, sum(it.values())) for copies, it in kmc.by_copies(unsupported, each) if it]
    rows += [(count, *copies, number) for copies, it in kmc.by_copies(reads, each) for count, number in it.items()]
    check("copies.tsv", table(job.out / "copies.tsv"), sorted(rows))
    return len(rows)


def with_errors(genome, path, seed):
    """Copies a genome with one base in 10,000 changed. Gives the ascending positions of those in each sequence."""
    draw, places = random.Random(seed), {}
    with open(path, "wb") as out:
        for header, _, lines in (record.partition(b"\n") for record in genome.read_bytes().split(b">")[1:]):
            letters = bytearray(lines.replace(b"\n", b"").upper())
            drawn = draw.sample(range(len(letters)), len(letters) // BASES_PER_ERROR)
            places[header.split()[0].decode()] = wrong = sorted(at for at in drawn if letters[at] in b"ACGT")
            for at in wrong:
                letters[at] = draw.choice(b"ACGT".replace(letters[at : at + 1], b""))
            out.write(b">%s\n%s\n" % (header, letters))
    return places


def evaluate(bench):
    """`thresh evaluate` against KMC, on contigs and on the genome.fa beside the reads with one base in 10,000 changed"""
    files = bench.inputs.plain("wheat" if bench.args.reads else "plant").files
    with bench.job() as made:
        made.assemble(files)
        contigs = [path for path in (made.out / "contigs.fa", made.out / "alternates.fa") if path.stat().st_size]
        places = with_errors(files[0].parent / "genome.fa", made.folder / "changed.fa", bench.args.seed)
        for assemblies in contigs, [made.folder / "changed.fa"]:
            with bench.job() as job:
                run = evaluated(job, assemblies, files, *bench.args.options)
                found = "-"
                if assemblies is not contigs:
                    stretches = [line.split() for line in (job.out / "errors.bed").read_text().splitlines()]
                    before = lambda name, at: bisect.bisect_left(places[name], int(at))
                    covered = sum(before(name, end) - before(name, start) for name, start, end, _ in stretches)
                    found = f"{covered}/{sum(map(len, places.values()))}"
                row = {name: run[name] for name in FIGURES} | {"rows": compare_with_kmc(job, run, assemblies, files)}
                yield {**row, "errors_in_bed": found, "assembly": "+".join(it.name for it in assemblies)}


SUITES = [evaluate]
