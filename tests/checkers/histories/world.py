"""Hosts, their disks and links, and the processes on them. This process is the router, in namespaces of its own.

Every host has a network namespace, and a mount namespace in which `local` is its own disk. `shared` is seen by all."""

import itertools
import json
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from data import THRESH, batches_in, describe, last_file, sha


def spawn(work, *arguments):
    thread = threading.Thread(target=work, args=arguments, daemon=True)
    thread.start()
    return thread


def shell(*command, text=None):
    subprocess.run([str(it) for it in command], input=text, text=True, check=True, capture_output=True)


class Process:
    def __init__(self, world, host, role, arguments, feed=None, on_line=None, env=None, **facts):
        if env is None:
            env = {}
        self.world, self.role, self.on_line, self.code, self.lines, self.log = world, role, on_line, None, [], []
        self.id, self.facts = f"{role}-{next(world.ids)}", facts
        arguments, env = [str(it) for it in arguments], {**os.environ, **env}
        if role == "node":
            env.update(LD_PRELOAD=str(world.shim), DISK=str(world.folder / f"ctl{host}"))
        world.note("start", id=self.id, role=role, host=host, command=" ".join(arguments), **facts)
        self.popen = subprocess.Popen(
            world.on(host, "env", "-C", world.folder, THRESH, *arguments),
            env=env,
            bufsize=0,
            stdin=subprocess.PIPE if feed else subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
        )
        if feed:
            spawn(self._feed, *feed)
        self.thread = spawn(self._follow)

    def _feed(self, path, seconds):
        text = path.read_bytes()
        try:
            for at in range(0, len(text), 4096):
                self.popen.stdin.write(text[at : at + 4096])
                time.sleep(seconds * 4096 / len(text))
            self.popen.stdin.close()
        except OSError:
            pass

    def _read_log(self):
        for line in open(self.popen.stderr.fileno(), errors="replace", closefd=False):
            self.log.append(line.rstrip()[28:] if line[:2] == "20" else line.rstrip())
            if self.role in ("node", "submit", "stop"):
                self.world.hear(self.id, self.log[-1])

    def _follow(self):
        log = spawn(self._read_log)
        for line in open(self.popen.stdout.fileno(), errors="replace", closefd=False):
            self.lines.append(line)
            if self.on_line:
                self.on_line(self, line.split())
        log.join()
        code, text, more = self.popen.wait(), "".join(self.lines), {}
        if self.role in ("node", "stop"):
            self.world.look_at_outs()
        elif self.role == "query":
            more = {"answers": sha(text.encode()) if text else None}
        elif self.role == "status" and code == 0:
            status = self.status = json.loads(text)
            more = {
                "status": {
                    **{it: status[it] for it in ("epoch", "leader", "phase", "saved", "open_streams", "pause", "outcome")},
                    "roles": [it["role"] for it in status["nodes"]],
                }
            }
        self.world.note("exit", id=self.id, code=code, last=self.log[-1] if self.log else "", **more)
        self.code = code

    alive = property(lambda self: self.code is None)

    def wait(self, seconds):
        self.thread.join(seconds)
        return self.code

    def send(self, number):
        if self.alive:
            self.world.note("signal", id=self.id, signal=int(number))
            self.popen.send_signal(number)
        if number == signal.SIGKILL:
            self.wait(20)


class World:
    def __init__(self, folder, shim, kind, rate):
        self.folder, self.shim, self.kind, self.rate, self.thin = folder, shim, kind, rate, set()
        self.file, self.began, self.lock = open(folder / "record.jsonl", "w", buffering=1), time.monotonic(), threading.Lock()
        self.harmed: set[int] = set()
        self.ids, self.holders, self.rules, self.outs, self.disks = itertools.count(), {}, [], {}, threading.RLock()
        for name in ("local", "shared"):
            (folder / name).mkdir()
        shell("ip", "link", "set", "lo", "up")
        with open("/proc/sys/net/ipv4/ip_forward", "w") as setting:
            setting.write("1")

    def note(self, event, **facts):
        with self.lock:
            print(json.dumps({"t": round(time.monotonic() - self.began, 3), "event": event, **facts}), file=self.file)

    def hear(self, id: str, line: str) -> None:
        self.note("log", id=id, line=line)

    def describe(self, out: Path) -> dict:
        return describe(out, self.kind)

    def on(self, host, *command):
        return ["nsenter", "-t", str(self.holders[host].pid), "--net", "--mount", *map(str, command)]

    def add_host(self):
        n = len(self.holders)
        for name in (f"disk{n}", f"ctl{n}"):
            (self.folder / name).mkdir()
        holder = self.holders[n] = subprocess.Popen(
            ["unshare", "--net", "--mount", "sh", "-c", f"mount --bind disk{n} local; echo; exec sleep 900"],
            stdout=subprocess.PIPE,
            cwd=self.folder,
        )
        holder.stdout.readline()
        shell(
            "ip",
            "-batch",
            "-",
            text=f"link add name to{n} type veth peer name eth0 netns {holder.pid}\naddr add 10.7.{n}.1/24 dev to{n}\nlink set to{n} up\n",
        )
        shell(
            *self.on(n, "ip", "-batch", "-"),
            text=f"link set lo up\naddr add 10.7.{n}.2/24 dev eth0\nlink set eth0 up\nroute add default via 10.7.{n}.1\n",
        )
        self.throttle(n, None)
        return n

    def throttle(self, host, rate):
        self.thin = self.thin | {host} if rate else self.thin - {host}
        shell(
            "tc",
            "qdisc",
            "replace",
            "dev",
            f"to{host}",
            "root",
            "tbf",
            "rate",
            rate or self.rate or "10gbit",
            "burst",
            "8k" if rate else "128k",
            "latency",
            "300ms",
        )

    def cut(self, these, those, how, one_way=False):
        action = {
            "drop": "drop",
            "reset": "meta l4proto tcp reject with tcp reset",
            "deaf": "tcp flags & (syn | ack) == syn drop",
        }[how]
        a, b = ("{{{}}}".format(",".join(f"10.7.{it}.2" for it in hosts)) for hosts in (these, those))
        if these and those:
            self._set_rules(self.rules + [f"ip saddr {x} ip daddr {y} {action}" for x, y in [(a, b), (b, a)][: 2 - one_way]])

    def _set_rules(self, rules):
        self.rules = rules
        shell(
            "nft",
            "-f",
            "-",
            text="flush ruleset\ntable ip t {{\nchain c {{\ntype filter hook forward priority 0\n{}\n}}\n}}\n".format(
                "\n".join(rules)
            ),
        )

    def mend(self):
        if self.rules:
            self._set_rules([])
        for host in self.thin:
            self.throttle(host, None)
        for flag in self.folder.glob("ctl*/*"):
            if flag.name != "synced":
                flag.unlink()

    def segments(self, host):
        """Each file of batches on a host, and how much of it is synced."""
        notes, synced = self.folder / f"ctl{host}/synced", {}
        for size, name in (it.split(" ", 1) for it in (notes.read_text().splitlines() if notes.exists() else [])):
            synced[name] = max(int(size), synced.get(name, 0))
        try:
            return [
                (it, synced.get("/".join(it.parts[-3:]), 0))
                for it in self.folder.glob(f"disk{host}/state/job-*/node-*/batches-*")
            ]
        except OSError:
            return []

    def synced_batches(self):
        """The hosts that have synced each batch."""
        held = {}
        with self.disks:
            for host in list(self.holders):
                for file, synced in self.segments(host):
                    try:
                        for ordinal, digest, _ in batches_in(file.read_bytes()[:synced]):
                            held.setdefault((ordinal, digest), set()).add(host)
                    except OSError:
                        pass
        return held

    def harm_disk(self, host, how):
        """`own` leaves it, `power` drops what is not synced, `empty` loses all, `rot` flips bytes, `clean` deletes batches."""
        with self.disks:
            self.look_at_outs()
            self.note("disk", host=host, how=how)
            if how not in ("own", "power"):
                self.harmed.add(host)
            for file, synced in self.segments(host):
                try:
                    if how == "power":
                        os.truncate(file, min(synced, file.stat().st_size))
                    elif how == "clean":
                        file.unlink()
                    elif how == "rot":
                        with open(file, "r+b") as opened:
                            for at in range(1500, file.stat().st_size - 4, 9001):
                                os.pwrite(opened.fileno(), b"rot", at)
                except OSError:
                    pass
            if how in ("empty", "old"):
                for name in ("state", "out"):
                    shutil.rmtree(self.folder / f"disk{host}" / name, ignore_errors=True)
            if how == "old" and (self.folder / f"old{host}").exists():
                shell("cp", "-a", self.folder / f"old{host}", self.folder / f"disk{host}/state")
            self.look_at_outs()

    def look_at_outs(self):
        def version(out):
            try:
                facts = os.stat(out / last_file(self.kind))
                return facts.st_ino, facts.st_mtime_ns
            except OSError:
                return None

        with self.disks:
            for name in ["shared", *(f"disk{it}" for it in list(self.holders))]:
                out = self.folder / name / "out"
                if (found := version(out)) != self.outs.get(name):
                    try:
                        result = found and self.describe(out)
                    except OSError:
                        continue
                    if version(out) == found:
                        self.outs[name] = found
                        self.note("out", place=name, result=result)
            return any(self.outs.values())
