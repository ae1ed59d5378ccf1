"""Draws what a user does to a small panel. After every exit with 0, the results are those of plain commands on the sheet's reads.

SEEDS=100-200 runs those sequences instead of the first three.
"""

import functools
import os
import random
import signal
import unittest
from contextlib import suppress

from sandbox import Sandbox

# What each makes.
GOALS = {"tables": {"tables"}, "matrix": {"tables", "matrix"}, "assemblies": {"assemblies"}}
GOALS["report/verdicts.tsv"] = GOALS["matrix assemblies"] = {"tables", "matrix", "assemblies"}
FILES = {"tables": ["kmers.kmc_suf", "kmers.kmc_pre"], "assemblies": ["contigs.fa"], "matrix": ["kmers.table", "kmers.names"]}
STEPS = 14


class User:
    def __init__(self, seed):
        self.rng, self.box, self.fresh = random.Random(seed), Sandbox(), Sandbox()
        # The seed of the reads that each sample has now, whether or not it is in the sheet.
        self.reads, self.sheet, self.cut, self.archived, self.history = {}, [], set(), set(), []
        # Reads that no run has seen. Nothing could tell those from the earlier ones once they are gone, so they are not archived.
        self.unseen = set()
        # The results that are known to be those of a sample's present reads.
        self.finished = set()
        self.expected = functools.cache(self.expected)
        self.add()
        self.add()

    def act(self):
        acts = [self.add, self.remove, self.replace, self.archive, self.fetch, self.dry_run, self.kill, self.delete, self.run]
        for act in [self.run, *self.rng.choices(acts, [2, 1, 3, 3, 1, 1, 2, 2, 6], k=STEPS), self.run]:
            self.history.append(act.__name__)
            act()
        while self.archived:
            self.fetch()
        for name in sorted(self.cut):
            self.sequence(name, may_cut=False)
        self.run("matrix assemblies")

    def pick(self, choices):
        self.history.append(self.rng.choice(sorted(choices)) if choices else None)
        return self.history[-1]

    def sequence(self, name, may_cut=True):
        self.reads[name] = self.rng.randrange(10**6)
        self.box.simulate(name, self.reads[name])
        self.finished -= {f"{kind}/{name}" for kind in FILES}
        self.archived.discard(name)
        self.cut.discard(name)
        self.unseen.add(name)
        if may_cut and self.rng.random() < 0.15:
            self.box.shell(f"truncate --size=-200 reads/{name}_2.fq")
            self.cut.add(name)

    def add(self):
        if name := self.pick(set("abcd") - set(self.sheet)):
            self.sheet.insert(self.rng.randint(0, len(self.sheet)), name)
            self.box.write_sheet(self.sheet)
            if name not in self.reads:
                self.sequence(name)

    def remove(self):
        if len(self.sheet) > 1:
            self.sheet.remove(self.pick(self.sheet))
            self.box.write_sheet(self.sheet)

    def replace(self):
        self.sequence(self.pick(self.sheet))

    def archive(self):
        if name := self.pick(set(self.reads) - self.archived - self.unseen):
            self.box.shell(f"mv reads/{name}_* archive")
            self.archived.add(name)

    def fetch(self):
        if name := self.pick(self.archived):
            self.box.shell(f"{self.pick(['mv', 'cp', 'cp -p'])} archive/{name}_* reads")
            self.archived.remove(name)

    def dry_run(self):
        self.box.shell(self.pick(["true", "sed -i s,reads/,tape/,g samples.csv"]))
        assert self.box.run("--dry-run") == (0, []), self.box.output
        self.box.write_sheet(self.sheet)

    def kill(self):
        """Kills Snakemake after some of its jobs have begun, with them or alone. Reads may be replaced while those go on."""
        kill, jobs = getattr(os, self.pick(["kill", "killpg"])), self.pick(range(1, 8))
        with self.box.start(f"-- {self.pick(GOALS)}") as process:
            for line in process.stdout:
                if (jobs := jobs - ("jobid:" in line)) == 0:
                    self.unseen -= set(self.sheet)
                    break
            with suppress(ProcessLookupError):
                kill(process.pid, signal.SIGKILL)
            if self.rng.random() < 0.5:
                self.replace()
            self.box.run("--unlock")
            process.stdout.read()
        # A kill may have come amid the swap of a result for its like.
        self.finished = {it for it in self.finished if it.split("/")[1] in self.archived}

    def delete(self):
        kind = self.pick(FILES)
        folder = kind if kind == "matrix" else f"{kind}/{self.pick(self.sheet)}"
        self.box.shell(f"rm -rf {folder}/{self.pick(['', 'run.json', *FILES[kind]])} {self.pick(['', '.snakemake'])}")
        self.finished.discard(folder)

    def run(self, goal=None):
        goal = goal or self.pick(GOALS)
        code, _ = self.box.run(f"-- {goal}")
        self.unseen -= set(self.sheet)
        wanted = [(kind, name) for kind in GOALS[goal] - {"matrix"} for name in self.sheet]
        if code != 0:
            lost = [name for kind, name in wanted if name in self.archived and f"{kind}/{name}" not in self.finished]
            assert code == 1 and (lost or self.cut & set(self.sheet)), self.box.output
            if "matrix" in GOALS[goal] and set(self.sheet) - self.cut - self.archived:
                assert not self.cut & set(self.box.columns())
                self.compare_matrix(self.box.columns())
            return
        assert not self.cut & set(self.sheet), self.box.output
        for kind, name in wanted:
            self.compare(kind, f"{kind}/{name}", self.expected(kind, name, self.reads[name]))
            self.finished.add(f"{kind}/{name}")
        if "matrix" in GOALS[goal]:
            self.compare_matrix(self.sheet)

    def expected(self, kind, name, seed):
        self.fresh.simulate(name, seed)
        command = "count" if kind == "tables" else f"assemble --prefix {name}_ctg"
        self.fresh.shell(f"thresh {command} -t 1 --log error -o {kind}/{name}{seed} -1 reads/{name}_1.fq -2 reads/{name}_2.fq")
        return f"{kind}/{name}{seed}"

    def compare_matrix(self, names):
        (self.fresh.root / "sheet").write_text("".join(f"{it},{self.expected('tables', it, self.reads[it])}\n" for it in names))
        self.fresh.shell("thresh matrix -t 1 --log error --force --samples sheet -o matrix")
        self.compare("matrix", "matrix", "matrix")

    def compare(self, kind, folder, expected):
        for file in FILES[kind]:
            assert (self.box.root / folder / file).read_bytes() == (self.fresh.root / expected / file).read_bytes(), folder


class Sequences(unittest.TestCase):
    """Each seed is a test, so that they can run side by side."""

    def succeeds_if_it_can_and_then_has_the_results_of_a_fresh_run(self, seed):
        user = User(seed)
        with self.subTest(seed=seed, history=user.history), user.box.folder, user.fresh.folder:
            user.act()


for number in range(*map(int, os.environ.get("SEEDS", "0-3").split("-"))):
    test = functools.partialmethod(Sequences.succeeds_if_it_can_and_then_has_the_results_of_a_fresh_run, number)
    setattr(Sequences, f"test_seed_{number}", test)
