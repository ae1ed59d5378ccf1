"""The inputs of a small genome for HiFi reads and chromosomes, and the right results of any set of them.

The lanes are `h` and `i`, of HiFi reads; `t`, of a few such; `p`, of pairs; `c` and `d`, of Hi-C; `r`, a relative; and `a`, an
assembly. Those of two files have the parts `c1` and `c2`, and so on. `x.new` has the size of `x` and other bases."""

import bz2
import gzip
import json
import lzma
import random
import re
from collections.abc import Iterator
from pathlib import Path

from data import COMPARED, Data, describe, sha, thresh

FILES = [*COMPARED, "graph.gfa", "doubts.tsv", "contacts.pairs", "scaffolds.sizes"]
OPTION_OF = {"t": "--long-reads", "c": "--hic", "d": "--hic", "r": "--relative", "a": "--assembly"}
pieces = lambda text: (text[at : at + 300_000] for at in range(0, len(text), 300_000))
#: Each makes pieces that hosts can share, but for `gz`.
CODECS = {
    "gz": lambda text: gzip.compress(text, 1),
    "members.gz": lambda text: b"".join(gzip.compress(it, 1) for it in pieces(text)),
    "bz2": lambda text: bz2.compress(text, 1),
    "xz": lambda text: b"".join(lzma.compress(it, preset=0) for it in pieces(text)),
}
back = lambda s: s.translate(str.maketrans("ACGTRYKMBVDHacgtrykmbvdh", "TGCAYRMKVBHDtgcayrmkvbhd"))[::-1]
parts_of = lambda lane: [f"{lane[0]}{it}{lane[1:]}" for it in "12"] if lane[0] in "pcd" else [lane]


def arguments_for(kind: str, paths: dict[str, list]) -> list:
    """The subcommand's arguments for the files of each lane."""
    arguments: list = {"assemble": ["--gfa"], "count": ["--min-count", "2"]}.get(kind, [])
    for lane, files in paths.items():
        arguments += [OPTION_OF[lane[0]], ",".join(map(str, files))] if lane[0] in OPTION_OF else files
    return arguments


def sequences_in(text: str) -> dict[str, str]:
    return {it.split()[0]: "".join(it.split("\n")[1:]) for it in text.split(">")[1:]}


def flaw_in_scaffolds(contigs: dict[str, str], agp: str, scaffolds: dict[str, str]) -> str:
    """Spells the scaffolds from the AGP, and says what is wrong with them, if anything."""
    spelt: dict[str, str] = {}
    used: dict[str, list[tuple[int, int]]] = {it: [] for it in contigs}
    for name, first, last, _, kind, *rest in (it.split("\t") for it in agp.splitlines() if it[0] != "#"):
        if kind == "W":
            piece = contigs.get(rest[0], "")[int(rest[1]) - 1 : int(rest[2])]
            used.setdefault(rest[0], []).append((int(rest[1]) - 1, int(rest[2])))
        before = spelt.get(name, "")
        spelt[name] = before + ("N" * int(rest[0]) if kind != "W" else back(piece) if rest[3] == "-" else piece)
        if (len(before) + 1, len(spelt[name])) != (int(first), int(last)):
            return f"a line of {name} has a wrong place"
    for name, spans in used.items():
        ends = [0, *(end for span in sorted(spans) for end in span), len(contigs.get(name, ""))]
        if ends[::2] != ends[1::2]:
            return f"a base of {name} is in no scaffold, or in two"
    return "" if spelt == scaffolds else "the AGP spells other scaffolds"


def try_unsound_scaffolds() -> bool:
    """Gives whether the check above misses a flaw, or finds one in sound scaffolds."""
    contigs, scaffolds = {"a": "AACg", "b": "TTG"}, {"s": "AANNCAA", "t": "Cg"}
    agp = "s 1 2 1 W a 1 2 +\ns 3 4 2 U 2 scaffold yes x\ns 5 7 3 W b 1 3 -\nt 1 2 1 W a 3 4 +\n".replace(" ", "\t")
    unsound = [
        (contigs | {"c": "A"}, agp, scaffolds),
        (contigs, agp.replace("3\t4\t+", "2\t3\t+"), scaffolds | {"t": "AC"}),
        (contigs, agp.replace("-", "+"), scaffolds),
        (contigs, agp.replace("5\t7", "6\t8"), scaffolds),
        (contigs, agp, scaffolds | {"t": "CG"}),
    ]
    caught = sum(bool(flaw_in_scaffolds(*it)) for it in unsound)
    print(f"P126: the files disagree: caught in {caught} of {len(unsound)}")
    return caught < len(unsound) or bool(flaw_in_scaffolds(contigs, agp, scaffolds))


def numbers_in(value: object) -> Iterator[float]:
    if isinstance(value, dict | list):
        for it in value.values() if isinstance(value, dict) else value:
            yield from numbers_in(it)
    elif isinstance(value, int | float):
        yield value


def describe_genome(out: Path, kind: str, given: Path | None = None) -> dict:
    """What the judge needs to know of a finished OUT. `thresh scaffold` was `given` its contigs."""
    run = json.loads((out / "run.json").read_text()) if (out / "run.json").exists() else {}
    result = {"reads": run.get("reads")} if kind == "scaffold" else describe(out, kind)
    result |= {"figures": sorted(numbers_in([run.get(it) for it in ("hifi", "chromosomes", "long_reads")])), "flaw": None}
    if kind != "count":
        result["files"] = {it: sha((out / it).read_bytes()) for it in FILES if (out / it).exists()}
    if (out / "scaffolds.agp").exists():
        contigs, agp, scaffolds = (
            it.read_text() for it in (given or out / "contigs.fa", out / "scaffolds.agp", out / "scaffolds.fa")
        )
        result["flaw"] = flaw_in_scaffolds(sequences_in(contigs), agp, sequences_in(scaffolds))
    return result


class Sample(Data):
    batch_size, submitted_as = "256K", ()

    def __init__(self, folder: Path, number: int) -> None:
        super().__init__(folder / f"sample-{number}")
        self.number = number

    def simulated(self, name: str) -> str:
        rng, out = random.Random(self.number), self.folder / "simulated"
        genome = rng.choice(["--ploidy 1 --chromosomes 3", "--ploidy 2", "--ploidy 1 --chromosomes 2 --heterozygosity 0.003"])
        options = f"""--profile cereal --genome-size 360k {genome} --coverage {rng.choice([13, 25])} --long-reads hifi
            --long-coverage 30 --hic 8 --relative 0.005 --seed {self.number} -t 1"""
        self.once("simulated.done", lambda _: thresh("simulate", *options.split(), "-o", out).decode())
        return (out / name).read_text()

    def text_of(self, part: str) -> str:
        name, _, variant = part.partition(".")
        records = lambda file: re.findall("(?:.*\n){4}", self.simulated(file))
        if variant == "new":
            return self.lane(name).read_text().replace("GATTACA", "GATCACA").replace("CCGGT", "CCAGT")
        if name in "hit":
            reads = records("long.fq")
            own, other = reads[name == "i" :: 2][len(reads) // 10 :], reads[name == "i" :: 2][: len(reads) // 10]
            variants = {"": own, "fork": own[:90] + other, "other": other, "short": own[:120], "long": own + other}
            return "".join(reads[::6] if name == "t" else variants[variant])
        if name[0] in "cd":
            return "".join(records(f"hic_R{name[1]}.fq")[:2400] if name[0] == "d" else records(f"hic_R{name[1]}.fq")[2400:])
        if name == "a":
            rng, genome = random.Random(self.number), sequences_in(self.simulated("genome.fa")).values()
            contigs = [
                rng.choice([str, back, str.lower])(it[at : at + 23_000]) for it in genome for at in range(0, len(it), 23_000)
            ]
            rng.shuffle(contigs)
            return "".join(f">c{n}\n{it}\n" for n, it in enumerate([contigs[0] + contigs[1], *contigs[2:]]))
        return self.simulated("relative.fa" if name == "r" else f"L1_R{name[1]}.fq")

    def lane(self, name: str) -> Path:
        return self.once(self.file_name(name), lambda _: self.text_of(name))

    def file_name(self, part: str) -> str:
        name, _, variant = part.partition(".")
        return f"{variant}{name[0]}{f'_R{name[1]}' if name[1:] else ''}.{'fa' if name in 'ra' else 'fq'}"

    def packed(self, part: str, codec: str) -> Path:
        if not codec:
            return self.lane(part)
        path = self.folder / f"{self.file_name(part)}.{codec}"

        def make(_: Path) -> str:
            path.write_bytes(CODECS[codec](self.lane(part).read_bytes()))
            return ""

        self.once(f"{path.name}.done", make)
        return path

    def truth(self, kind: str, lanes: list[str]) -> dict:
        """The files are those of the reference, where that can do the job. All else is of one undisturbed node."""

        def make(scratch: Path) -> dict:
            arguments = arguments_for(kind, {it: [self.lane(part) for part in parts_of(it)] for it in sorted(lanes)})
            arguments += ["-t", 1] + ["--contacts"] * any(it[0] == "c" for it in lanes)
            given = next((self.lane(it) for it in lanes if it[0] == "a"), None)
            thresh(kind, *arguments, "--nodes", 1, "-m", "500M", "-o", scratch / "one")
            truth = describe_genome(scratch / "one", kind, given)
            if kind == "assemble":
                thresh("reference", *arguments, "-o", scratch / "o")
                truth["files"] = describe_genome(scratch / "o", kind)["files"]
            return truth | {"is_new": any(it.endswith(".new") for it in lanes)}

        return self.cached(f"{kind}-{'+'.join(sorted(lanes))}.truth", make)
