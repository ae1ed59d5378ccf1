"""Seeded reads, and their k-mer counts by the definition. Nothing here comes from thresh."""

import random
import re
from collections import Counter
from functools import cached_property

READ_LENGTH = 100
COVERAGE = 25
ERRORS_PER_READ = 0.4
COMPLEMENT = str.maketrans("ACGT", "TGCA")
ALTERED = str.maketrans("ACGTacgt", "CGTAcgta")


def reverse_complement(letters):
    return letters.translate(COMPLEMENT)[::-1]


def canonical(kmer):
    return min(kmer, reverse_complement(kmer))


def count_kmers(sequences, k):
    """Case is folded, any letter but ACGT splits a sequence, and the two strands count as one."""
    counts = Counter()
    for sequence in sequences:
        for forward in re.findall("[ACGT]+", sequence.upper()):
            backward, length = reverse_complement(forward), len(forward)
            counts.update(
                min(forward[at : at + k], backward[length - at - k : length - at])
                for at in range(length - k + 1)
            )
    return counts


def fastq(reads):
    """All names are the same, so that equal reads make equal batches, which must count twice."""
    return "".join(f"@r\n{read}\n+\n{'I' * len(read)}\n" for read in reads).encode()


def altered(reads):
    """Other reads of the same lengths, so batches keep their boundaries and change content."""
    return [read.translate(ALTERED) for read in reads]


class Workload:
    """The reads of every stream: a function of the arguments, which is all that a history keeps."""

    def __init__(self, seed, reads, streams, k):
        self.description = dict(seed=seed, reads=reads, streams=streams, k=k)
        self.k = k
        dice = random.Random(f"reads {seed}")
        genome = _genome(dice, max(2000, reads * READ_LENGTH // COVERAGE))
        self.streams = {name: _stream(dice, genome, reads // len(streams)) for name in streams}
        self.reads = [read for stream in self.streams.values() for read in stream]

    def adopt_k(self, kmers):
        """Where thresh chooses the first k, only one gives the reads that many k-mers."""
        stretches = Counter(map(len, re.findall("[ACGT]+", " ".join(self.reads).upper())))
        (self.k,) = [
            k
            for k in range(15, READ_LENGTH, 2)
            if kmers == sum(max(0, length - k + 1) * times for length, times in stretches.items())
        ]
        self.description["k"] = self.k

    @cached_property
    def counts(self):
        return count_kmers(self.reads, self.k)

    def probes(self, dice, number):
        """K-mers to look up, on either strand: most occur in the reads, a tenth hardly can."""
        kmers = ["A" * self.k]
        while len(kmers) < number:
            read = dice.choice(self.reads).upper() if dice.random() < 0.9 else _letters(dice, 127)
            at = dice.randrange(READ_LENGTH - self.k + 1)
            kmer = read[at : at + self.k]
            if len(kmer) == self.k and "N" not in kmer:
                kmers.append(dice.choice([kmer, reverse_complement(kmer)]))
        return kmers


def _letters(dice, length):
    return "".join(dice.choices("ACGT", k=length))


def _genome(dice, length):
    """Unique stretches between repeats of several lengths, a tandem repeat and a poly-A run."""
    repeats = [_letters(dice, size) for size in (25, 45, 70, 300)] + ["A" * 60, "ACG" * 25]
    return "".join(_letters(dice, 900) + dice.choice(repeats) for _ in range(length // 1000))


def _stream(dice, genome, number):
    reads = [_read(dice, genome) for _ in range(number)]
    at, run = dice.randrange(number), min(100, number // 10)
    reads[at : at + run] = [reads[at]] * len(reads[at : at + run])
    return reads


def _read(dice, genome):
    at = dice.randrange(len(genome) - READ_LENGTH + 1)
    read = genome[at : at + READ_LENGTH]
    if dice.random() < 0.5:
        read = reverse_complement(read)
    if dice.random() < ERRORS_PER_READ:
        at = dice.randrange(READ_LENGTH)
        read = read[:at] + dice.choice("ACGTACGTN") + read[at + 1 :]
    if dice.random() < 0.02:
        read = read[: dice.randrange(10, READ_LENGTH)]
    return read.lower() if dice.random() < 0.02 else read
