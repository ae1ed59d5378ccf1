"""Scores contigs and scaffolds by the blocks that `thresh simulate --place-contigs` has found. Shares are of the genome."""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from itertools import accumulate
from pathlib import Path
from typing import NamedTuple


class Block(NamedTuple):
    chromosome: str
    start: int
    end: int
    is_forward: bool

    @property
    def bases(self) -> int:
        return self.end - self.start


# The blocks of each contig, by the bases of it that they have.
Contigs = dict[str, dict[tuple[int, int], Block]]


def rows(paths: list[Path]) -> list[list[str]]:
    return [line.split("\t") for path in paths for line in path.read_text().splitlines() if not line.startswith("#")]


def covered(blocks: Iterable[Block]) -> int:
    total = 0
    reached: dict[str, int] = defaultdict(int)
    for chromosome, start, end, _ in sorted(blocks):
        total += max(0, end - max(start, reached[chromosome]))
        reached[chromosome] = max(end, reached[chromosome])
    return total


def blocks_of_line(contigs: Contigs, line: list[str]) -> list[Block]:
    first, last, is_kept, blocks = int(line[6]) - 1, int(line[7]), line[8] != "-", []
    for (start, end), it in sorted(contigs[line[5]].items()):
        trimmed = [max(0, first - start), max(0, end - last)][:: 1 if it.is_forward else -1]
        blocks.append(Block(it.chromosome, it.start + trimmed[0], it.end - trimmed[1], it.is_forward == is_kept))
    return [it for it in blocks[:: 1 if is_kept else -1] if it.bases > 0]


def scaffolds(contigs: Contigs, agp: list[Path]) -> Iterator[list[Block]]:
    lines: dict[str, dict[int, list[str]]] = defaultdict(dict)
    for line in rows(agp):
        if line[4] == "W":
            lines[line[0]][int(line[3])] = line
    for parts in lines.values():
        yield [block for _, line in sorted(parts.items()) for block in blocks_of_line(contigs, line)]


def oriented(blocks: list[Block], is_forward: bool) -> int:
    """The bases of the heaviest row of blocks that follow their chromosome on one strand."""
    middles = [it.start + it.end for it in blocks]
    ranks = {middle: rank for rank, middle in enumerate(sorted(middles, reverse=not is_forward), 1)}
    tree = [0] * (len(blocks) + 1)
    for block, middle in zip(blocks, middles):
        at, weight = ranks[middle] - 1, 0
        while at:
            at, weight = at & (at - 1), max(weight, tree[at])
        at, weight = ranks[middle], weight + block.bases * (block.is_forward == is_forward)
        while at < len(tree):
            tree[at], at = max(tree[at], weight), at + (at & -at)
    return max(tree)


def report(paf: list[Path], agp: list[Path]) -> None:
    """A part of a file may be given more than once."""
    contigs: Contigs = defaultdict(dict)
    sizes, compared = {}, {}
    for name, _, first, last, strand, chromosome, size, start, end, _, _, _, *tags in rows(paf):
        compared[name, first] = [int(tag.split(":")[-1]) for tag in tags]
        contigs[name][int(first), int(last)] = Block(chromosome, int(start), int(end), strand == "+")
        sizes[chromosome] = int(size)
    genome, blocks = sum(sizes.values()), [block for own in contigs.values() for block in own.values()]
    lengths = sorted((it.bases for it in blocks), reverse=True)
    nga50 = next((own for own, total in zip(lengths, accumulate(lengths)) if 2 * total >= genome), 0)
    aunga = sum(it * it for it in lengths) // genome
    across = sum(len({it.chromosome for it in own.values()}) > 1 for own in contigs.values())
    print(f"{len(contigs)} contigs lie on {len(sizes)} chromosomes of {genome} bases and cover", end=" ")
    print(f"{covered(blocks) / genome:.2%}, with an NGA50 of {nga50} and an auNGA of {aunga}.", end=" ")
    print(f"They have {len(blocks) - len(contigs)} misjoins, and {across} lie on several chromosomes.")
    sampled, cuts = map(sum, zip(*compared.values()))
    print(f"A sample of {sampled} of their bases has {1e6 * cuts / max(sampled, 1):.1f} cuts for each Mb.")
    if not agp:
        return
    wrong: list[Block] = []
    mains: dict[str, tuple[int, int, list[Block]]] = {}
    for scaffold in filter(None, scaffolds(contigs, agp)):
        shares: Counter[str] = Counter()
        for block in scaffold:
            shares[block.chromosome] += block.bases
        chromosome, bases = shares.most_common(1)[0]
        wrong += [it for it in scaffold if it.chromosome != chromosome]
        found = bases, shares.total(), [it for it in scaffold if it.chromosome == chromosome]
        mains[chromosome] = max(mains.get(chromosome, found), found)
    right = sum(covered(own) for _, _, own in mains.values())
    in_order = sum(min(covered(own), max(oriented(own, True), oriented(own, False))) for _, _, own in mains.values())
    whole = sum(bases >= max(0.9 * sizes[name], 0.98 * total) for name, (bases, total, _) in mains.items())
    print(f"Scaffolds: {right / genome:.2%} in the right chromosome, {in_order / genome:.2%} also in order and", end=" ")
    print(f"oriented, {covered(wrong) / genome:.2%} in a wrong one. {whole} of {len(sizes)} chromosomes are whole.")
