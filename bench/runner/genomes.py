"""Assembles pairs from real genomes with thresh, SPAdes, MEGAHIT and ABySS, and scores all contigs in the same way.

The other assemblers take minutes for each sample, so their contigs are kept in the work folder and made only once.
"""

import gzip
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from .runs import CORES, call, debian

RAGOUT, SMALT = Path("/usr/share/doc/ragout/examples"), Path("/usr/share/doc/smalt/test/data")
BACTERIA = {"H.Pylori": "G27", "S.Aureus": "N315", "V.Cholerae": "O395", "E.Coli": "MG1655-K12"}
# Two megabases without an N, of chromosome X and of chromosome 12: the file, the record, and the first base.
EXCERPTS = {"human": ("hs37chrXtrunc.fa.gz", "X", 20_000_000), "Plasmodium": ("genome_1.fa.gz", "MAL12", 100_000)}
ART_OPTIONS = {150: "-ss HS25 -m 400 -s 40", 250: "-ss MSv3 -m 550 -s 55"}
QUAST_FIGURES = {"NGA50": "NGA50", "# misassemblies": "misassemblies", "Genome fraction (%)": "quast_fraction"}
SCORE_FIGURES = ["exact_aung", "cuts_per_mb", "genome_fraction", "duplication"]


@dataclass
class Sample:
    name: str
    genome: Path
    mates: list

    def read_length(self):
        with (gzip.open if self.mates[0].suffix == ".gz" else open)(self.mates[0], "rt") as file:
            return max(len(file.readline().strip()) for _ in range(400))


def genome_text(species):
    if species in BACTERIA:
        return gzip.decompress((RAGOUT / species / "references" / f"{BACTERIA[species]}.fasta.gz").read_bytes())
    file, name, start = EXCERPTS[species]
    records = (record.partition(b"\n") for record in gzip.decompress((SMALT / file).read_bytes()).split(b">")[1:])
    bases = next(lines for header, _, lines in records if header.split()[0].decode() == name).replace(b"\n", b"")
    return b">%s\n%s\n" % (species.encode(), bases[start : start + 2_000_000].upper())


def simulated(bench, name):
    """Gives 40x of ART's reads for a name such as `E.Coli-150`."""
    species, _, length = name.rpartition("-")

    def sequence(draft):
        (draft / "genome.fa").write_bytes(genome_text(species))
        options = f"{ART_OPTIONS[int(length)]} -p -l {length} -f 40 -rs {bench.args.seed} -na -i genome.fa -o reads_"
        call(debian("art_illumina", "art-nextgen-simulation-tools"), *options.split(), cwd=draft)

    folder = bench.inputs.made(f"{name}-{bench.args.seed}", sequence)
    return Sample(folder.name, folder / "genome.fa", sorted(folder.glob("*.fq")))


def assemble(job, tool, sample, threads):
    """Runs one tool with its defaults for an isolate, and gives the path of its contigs. Scaffolds are not compared."""
    first, second = sample.mates
    if tool == "thresh":
        job.assemble(["-1", first, "-2", second], "--threads", threads)
        return job.out / "contigs.fa"
    if tool == "spades":
        job.time(debian("spades.py", "spades"), "--isolate", "-t", threads, "-1", first, "-2", second, "-o", job.out)
        return job.out / "contigs.fasta"
    if tool == "megahit":
        job.time(debian("megahit", "megahit"), "-t", threads, "-1", first, "-2", second, "-o", job.out)
        return job.out / "final.contigs.fa"
    assert tool == "abyss", f"there is no tool {tool}"
    # ABySS has no default for k.
    k = min(128, sample.read_length() * 64 // 100)
    options = ["name=abyss", f"k={k}", "B=500M", f"j={threads}", f"in={first} {second}"]
    job.time(debian("abyss-pe", "abyss"), *options, "abyss-contigs.fa")
    return job.folder / "abyss-contigs.fa"


def scores(job, genome, contigs):
    line = subprocess.check_output([job.thresh, "score", genome, contigs], text=True, timeout=600)
    exact = dict(figure.split("=") for figure in line.split())
    job.time("quast.py", "--fast", "--min-contig", 200, "-t", 1, "-r", genome, "-o", "quast", contigs)
    quast = dict(line.split("\t") for line in (job.folder / "quast/report.tsv").read_text().splitlines())
    return {name: exact[name] for name in SCORE_FIGURES} | {short: quast[name] for name, short in QUAST_FIGURES.items()}


def genomes(bench):
    """real genomes with ART's reads, and any --real reads; needs ragout-examples, smalt-examples and PyPI's quast"""
    args, kept = bench.args, bench.args.work / "peer-contigs"

    def row(sample, tool):
        contigs = kept / f"{sample.name}-{tool}.fa"
        with bench.job() as job:
            if tool == "thresh" or not contigs.exists():
                shutil.copy(assemble(job, tool, sample, max(1, CORES // args.at_once)), contigs)
            return {**scores(job, sample.genome, contigs), "sample": sample.name, "tool": tool}

    assert shutil.which("quast.py"), "install QUAST first, with `pip install quast`"
    kept.mkdir(exist_ok=True)
    names = args.samples or [f"{species}-{length}" for length in ART_OPTIONS for species in [*BACTERIA, *EXCERPTS]]
    real = sorted(args.real.resolve().glob("*/ref.fa")) if args.real else []
    with ThreadPoolExecutor(args.at_once) as pool:
        samples = [Sample(it.parent.name, it, sorted(it.parent.glob("reads_[12].fq.gz"))) for it in real]
        samples += pool.map(lambda name: simulated(bench, name), names)
        tools = args.tools or ["thresh", "spades", "megahit", "abyss"]
        rows = [pool.submit(row, sample, tool) for sample in samples for tool in tools]
        yield from (it.result() for it in rows)


SUITES = [genomes]
