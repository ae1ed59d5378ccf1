"""Runs the tests of this folder side by side, each in a process of its own. Most of their time goes into starting Snakemake."""

import os
import subprocess
import sys
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

FOLDER = Path(__file__).resolve().parent
AT_ONCE = int(os.environ.get("AT_ONCE", max(2, len(os.sched_getaffinity(0)) // 5)))


def names(suite: unittest.TestSuite) -> list[str]:
    return [name for it in suite for name in (names(it) if isinstance(it, unittest.TestSuite) else [it.id()])]


def passes(name: str) -> bool:
    began = time.monotonic()
    run = subprocess.run([sys.executable, "-m", "unittest", name], cwd=FOLDER, capture_output=True, text=True, check=False)
    print(f"FAILED: {name}\n{run.stdout}{run.stderr}" if run.returncode else f"ok in {time.monotonic() - began:.0f} s: {name}")
    return run.returncode == 0


loader = unittest.TestLoader()
# The random sequences take longest.
tests = sorted(names(loader.discover(str(FOLDER))), key=lambda it: "Sequences" not in it)
if loader.errors or not tests:
    sys.exit("\n".join(map(str, loader.errors)) or "no tests were found")
with ThreadPoolExecutor(AT_ONCE) as pool:
    sys.exit(0 if sum(pool.map(passes, tests)) == len(tests) else 1)
