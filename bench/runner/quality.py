"""Scores contigs against known genomes, beside those of other assemblers."""

import gzip
import shutil
import subprocess
from pathlib import Path

from .runs import CORES, call, debian

BACTERIA = {"H.Pylori": "G27", "S.Aureus": "N315", "V.Cholerae": "O395", "E.Coli": "MG1655-K12"}
QUAST_FIGURES = ["NGA50", "# misassemblies", "Genome fraction (%)", "# mismatches per 100 kbp"]
COMPLEMENT = str.maketrans("ACGT", "TGCA")


def assemble(job, tool, files):
    """Runs a tool such as `minia-95` on files whose mates are side by side. Gives its seconds and its contigs."""
    name, _, k = tool.partition("-")
    listed = lambda files: ",".join(map(str, files))
    if name == "thresh":
        return job.assemble(files, *["-k", k] * bool(k)).wall, job.out / "contigs.fa"
    if name == "megahit":
        options = ["-t", CORES, "-1", listed(files[::2]), "-2", listed(files[1::2]), *["--k-list", k] * bool(k)]
        return job.time(debian("megahit", "megahit"), *options, "-o", job.out).wall, job.out / "final.contigs.fa"
    if name == "minia":
        options = ["-in", listed(files), "-kmer-size", k, "-nb-cores", CORES, "-out", "m"]
        return job.time(debian("minia", "minia"), *options).wall, job.folder / "m.contigs.fa"
    assert name == "abyss", f"there is no tool {tool}"
    options = ["-k", k, "--kc=3", "-b", "500M", "-j", CORES, "-o", "contigs.fa"]
    return job.time(debian("abyss-bloom-dbg", "abyss"), *options, *files).wall, job.folder / "contigs.fa"


def polyploid(bench):
    """contigs as `thresh score` scores them against the genome.fa beside the reads; try --megabases 20"""
    for profile in bench.args.profiles or ["wheat"]:
        files = bench.inputs.plain(profile).files
        for tool in bench.args.tools or ["thresh", "thresh-95", "abyss-95", "minia-95", "megahit-95", "megahit"]:
            with bench.job() as job:
                seconds, contigs = assemble(job, tool, files)
                score = subprocess.check_output([job.thresh, "score", files[0].parent / "genome.fa", contigs]).decode()
            yield {**dict(it.split("=") for it in score.split()), "seconds": seconds, "input": profile, "tool": tool}


def bacteria(bench):
    """four real genomes, sequenced by ART and scored by QUAST; needs Debian's ragout-examples, and PyPI's quast"""

    def sequence(draft):
        genome = Path("/usr/share/doc/ragout/examples", species, "references", f"{strain}.fasta.gz")
        (draft / "genome.fa").write_bytes(gzip.decompress(genome.read_bytes()))
        options = f"-ss HS25 -p -l 150 -f 40 -m 400 -s 40 -rs {bench.args.seed} -na -i genome.fa -o reads".split()
        call(debian("art_illumina", "art-nextgen-simulation-tools"), *options, cwd=draft)

    assert shutil.which("quast.py"), "install QUAST first, with `pip install quast`"
    for species, strain in BACTERIA.items():
        folder = bench.inputs.made(f"{species}-{bench.args.seed}", sequence)
        for tool in bench.args.tools or ["thresh", "megahit", "minia-63", "minia-95", "abyss-63", "abyss-95"]:
            with bench.job() as job:
                seconds, contigs = assemble(job, tool, sorted(folder.glob("*.fq")))
                job.time("quast.py", "--fast", "-t", CORES, "-r", folder / "genome.fa", "-o", "quast", contigs)
                report = dict(line.split("\t") for line in (job.folder / "quast/report.tsv").read_text().splitlines())
            yield dict({name: report[name] for name in QUAST_FIGURES}, seconds=seconds, genome=species, tool=tool)


def rescue(bench):
    """how many of the 31-mers that were seen once end up in contigs, and how many are true; give --reads of 8x"""

    def assembled(options):
        with bench.job() as job:
            job.assemble(files, "-k", 31, *options.split(), *bench.args.options)
            return kmers(job.out / "contigs.fa")

    for profile in bench.args.profiles or ["wheat"]:
        files = bench.inputs.plain(profile).files
        once = assembled("--unitigs --min-count 1") - assembled("--unitigs --min-count 2")
        added, true = assembled("--min-count 2 --min-contig-len 0") & once, kmers(files[0].parent / "genome.fa") & once
        percent = lambda whole: 100 * len(added & true) / max(1, len(whole))
        shares = {"recovered_%": percent(true), "true_%": percent(added)}
        yield {"input": profile, "true_seen_once": len(true), "added": len(added), **shares}


def kmers(fasta, k=31):
    found = set()
    for record in fasta.read_text().split(">")[1:]:
        forward = "".join(record.split("\n")[1:]).upper()
        reverse, end = forward.translate(COMPLEMENT)[::-1], len(forward)
        found.update(min(forward[at : at + k], reverse[end - at - k : end - at]) for at in range(end - k + 1))
    return found


SUITES = [polyploid, bacteria, rescue]
