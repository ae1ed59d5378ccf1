"""Scores contigs against known genomes, beside those of other assemblers."""

import subprocess

from .runs import CORES, debian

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


SUITES = [polyploid, rescue]
