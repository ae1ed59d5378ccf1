"""What the scripts in this folder share: made-up reads, a file that fails to be read, and ways to run thresh."""
import atexit
import json
import os
import random
import shutil
import socket
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
HERE = Path(__file__).resolve().parent
rng = random.Random(1)


def end(shows, words):
    print(words.replace(FOLDER + "/", ""))
    sys.exit(int(shows))


def cannot_set_up(kind, error, trace):
    traceback.print_exception(kind, error, trace)
    print(f"could not set the case up: {error!r}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = cannot_set_up
THRESH = os.path.abspath(os.environ["THRESH"])
FOLDER = os.path.realpath(tempfile.mkdtemp())
atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
os.chdir(FOLDER)
# samtools must look for no reference outside this folder.
os.environ.update(REF_PATH=FOLDER, REF_CACHE=FOLDER)


def dna(length):
    return "".join(rng.choices("ACGT", k=length))


def turned(letters):
    return letters.translate(str.maketrans("ACGT", "TGCA"))[::-1]


def mutated(letters, rate):
    letters = list(letters)
    for at in rng.sample(range(len(letters)), int(len(letters) * rate + rng.random())):
        letters[at] = rng.choice("ACGT".replace(letters[at], ""))
    return "".join(letters)


def reads_of(genome, coverage, length=150, errors=0.002):
    starts = [rng.randrange(len(genome) - length + 1) for _ in range(int(len(genome) * coverage / length))]
    reads = [mutated(genome[at:at + length], errors) for at in starts]
    return [turned(it) if rng.random() < 0.5 else it for it in reads]


def write_fastq(path, reads, prefix="r"):
    Path(path).write_text("".join(f"@{prefix}{n}x\n{it}\n+\n{'I' * len(it)}\n" for n, it in enumerate(reads)))


def faulty(file, **how):
    """An environment in which reading that file fails. See faulty.c."""
    if not os.path.exists("faulty.so"):
        subprocess.run(["cc", "-O2", "-shared", "-fPIC", "-o", "faulty.so", HERE / "faulty.c"], check=True)
    settings = {f"BAD_{name}": str(value) for name, value in how.items()}
    return dict(os.environ, LD_PRELOAD=f"{FOLDER}/faulty.so", BAD_FILE=file, BAD_LOG=f"{FOLDER}/failures", **settings)


def start(line, log, env=None, stdin=subprocess.DEVNULL):
    with open(log, "w") as file:
        process = subprocess.Popen([THRESH, *line.split()], stdin=stdin, stdout=file, stderr=file, env=env)
    atexit.register(process.kill)
    return process


def peer_options(count, pause_limit=15):
    """The options of each rank."""
    listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(count)]
    addresses = ",".join(f"127.0.0.1:{it.getsockname()[1]}" for it in listeners)
    for listener in listeners:
        listener.close()
    Path("secret").write_text(os.urandom(24).hex())
    os.chmod("secret", 0o600)
    return [f"--peers {addresses} --rank {rank} --host host{rank} --job-name sample --secret-file secret -t 1 -m 600M "
            f"-o out{rank} --pause-limit {pause_limit}" for rank in range(count)]


def peers(lines, environments, options=None):
    """Runs a node for each line, some with an environment of their own, and gives their exit codes."""
    options = options or peer_options(len(lines))
    nodes = [start(f"{line} {options[rank]}", f"log{rank}", environments.get(rank)) for rank, line in enumerate(lines)]
    return [node.wait(200) for node in nodes]


def last_line(log="log"):
    lines = Path(log).read_text().strip().splitlines()
    return ([it for it in lines if it.startswith("error")] or lines or [""])[-1].replace(FOLDER + "/", "")[:200]


def figures(out="out"):
    return json.loads(Path(out, "run.json").read_text())
