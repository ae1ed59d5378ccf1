"""A small panel in a folder of its own. It needs `snakemake` and `thresh` on the path."""

import os
import shutil
import subprocess
import tempfile
from pathlib import Path

import sheet

SNAKEFILE = Path(sheet.__file__).resolve().with_name("Snakefile")
SNAKEMAKE = f"snakemake --snakefile {SNAKEFILE} --cores 3 --scheduler greedy --config threads=1 memory_mb=1000"
THRESH = shutil.which("thresh")
# This takes the place of thresh on the path. It lists the jobs, and runs a test's commands once before or after one of them.
STAND_IN = f"""#!/bin/bash
[[ $1 != check && " $* " =~ " -o "([^ ]+) ]] || exec "{THRESH}" "$@"
arguments=("$@") hook=hooks/${{BASH_REMATCH[1]/\\//-}}
echo "${{BASH_REMATCH[1]}}" >> jobs
once() {{ [ ! -e "$1" ] || {{ mv "$1" "$1.used"; . "$1.used"; }}; }}
once "$hook.before"
"{THRESH}" "$@" || exit
once "$hook.after"
"""


class Sandbox:
    def __init__(self):
        self.folder = tempfile.TemporaryDirectory()
        self.root = Path(self.folder.name)
        self.environment = os.environ | {"PATH": f"{self.root}/bin:{os.environ['PATH']}"}
        self.shell("mkdir bin hooks reads archive")
        (self.root / "bin/thresh").write_text(STAND_IN)
        (self.root / "bin/thresh").chmod(0o755)

    def shell(self, script):
        subprocess.run(["bash", "-ec", script], cwd=self.root, check=True)

    def read(self, name):
        return (self.root / name).read_text()

    def simulate(self, name, seed):
        """Puts new files in the place of the sample's reads."""
        self.shell(
            f"thresh simulate -t 1 --profile haploid --genome-size 5k --coverage 30 --seed {seed} -o made 2> /dev/null;"
            f"for mate in 1 2; do mv made/L1_R$mate.fq reads/{name}_$mate.fq; done; rm -r made"
        )

    def write_sheet(self, names):
        rows = "".join(f"{it},reads/{it}_1.fq,reads/{it}_2.fq\n" for it in names)
        (self.root / "samples.csv").write_text("sample,fastq_1,fastq_2,long_reads\n" + rows)

    def hook(self, name, script):
        (self.root / "hooks" / name).write_text(script)

    def start(self, words):
        """Its output ends only when all of its jobs have ended too."""
        (self.root / "jobs").write_text("")
        command = ["bash", "-c", f"echo $$ > snakemake.pid; exec {SNAKEMAKE} {words} 2>&1"]
        return subprocess.Popen(command, cwd=self.root, env=self.environment, stdout=subprocess.PIPE, text=True, process_group=0)

    def run(self, words):
        """Gives the exit code, and the folders of the jobs that thresh was started for."""
        process = self.start(words)
        self.output = process.communicate()[0]
        return process.returncode, sorted(self.read("jobs").split())

    def columns(self):
        return self.read("matrix/kmers.names").split()
