"""A server of ranges that can misbehave. It listens on the loopback device of the router, which all hosts reach."""

import collections
import contextlib
import random
import re
import socket
import struct
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from world import shell, spawn

ADDRESS, SECRET = "10.7.255.1", "never-shown"
URL = f"http://{ADDRESS}"
CHUNK = 64 << 10
MISDEEDS = ["503", "429", "reset", "cut", "stall"]


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    server: "Server"

    def log_message(self, *_: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def answer(self, status: int, headers: dict[str, object]) -> None:
        self.send_response(status)
        for name, value in {"Content-Length": 0, **headers}.items():
            self.send_header(name, str(value))
        self.end_headers()

    def do_GET(self) -> None:
        server, (path, _, query) = self.server, self.path.partition("?")
        _, way, name = path.split("/")
        misdeed = server.outage or server.rng.random() < server.flakiness and server.rng.choice(MISDEEDS)
        server.replies[misdeed or "sound"] += 1
        if misdeed == "reset":
            self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            self.close_connection = True
        elif misdeed in ("503", "429"):
            self.answer(int(misdeed), {})
        elif way == "signed" and SECRET not in query or way == "bucket" and "Authorization" not in self.headers:
            self.answer(403, {})
        elif file := server.objects.get(name):
            self.send_range(name, file, misdeed)
        else:
            self.answer(404, {})

    def send_range(self, name: str, file: Path, misdeed: object) -> None:
        """If its object is replaced or deleted, a reply either breaks off or goes on with the old bytes."""
        size, (first, last) = file.stat().st_size, map(int, re.findall(r"\d+", self.headers["Range"]))
        if first >= size:
            return self.answer(416, {"Content-Range": f"bytes */{size}"})
        count = min(last + 1, size) - first
        facts = {"ETag": f'"{file.name}"', "Content-Range": f"bytes {first}-{first + count - 1}/{size}", "Content-Length": count}
        self.answer(206, facts)
        with open(file, "rb") as opened:
            opened.seek(first)
            body, spoilt = opened.read(count), self.server.rng.randrange(0, count, CHUNK)
        is_fragile = self.server.rng.random() < 0.5
        self.connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, CHUNK)
        for at in range(0, count, CHUNK):
            if misdeed == "cut" and at == spoilt or is_fragile and self.server.objects.get(name) != file:
                self.wfile.write(body[at : at + (min(CHUNK, count - at) // 2)])
                self.close_connection = True
                break
            time.sleep(0.1 * (misdeed == "stall" and at == spoilt))
            while self.server.outage == "stall":
                time.sleep(0.05)
            self.server.sent[name] += self.wfile.write(body[at : at + CHUNK])
        return None


class Server(ThreadingHTTPServer):
    """It spoils a share of its replies, or all during an `outage`. The entity tag of an object is the name of its file."""

    request_queue_size = 512

    def __init__(self, flakiness: float, seed: float) -> None:
        shell("ip", "addr", "add", f"{ADDRESS}/32", "dev", "lo")
        super().__init__((ADDRESS, 80), Handler)
        self.flakiness, self.rng, self.outage = flakiness, random.Random(seed), ""
        self.objects: dict[str, Path] = {}
        self.replies: collections.Counter[str] = collections.Counter()
        self.sent: collections.Counter[str] = collections.Counter()
        spawn(self.serve_forever)

    def server_bind(self) -> None:
        """Unlike the library's, this asks no name server."""
        self.socket.bind(self.server_address)
