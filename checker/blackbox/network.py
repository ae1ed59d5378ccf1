"""Where nodes and clients run: in network namespaces that can be cut apart, or on loopback."""

import os
import subprocess

PORT = 7000


def can_partition():
    """Whether this user may make namespaces, bridges, veth pairs and nftables rules."""
    trial = "ip link add name hub type bridge && ip link add name v0 type veth peer name v1"
    command = ["unshare", "--net", "sh", "-c", f"{trial} && nft add table ip cut"]
    try:
        return subprocess.run(command, capture_output=True).returncode == 0
    except FileNotFoundError:
        return False


class Loopback:
    """Addresses taken from the process id keep schedules that run at once apart."""

    partitions = False
    client_prefix = []

    def __init__(self, nodes):
        high, low = divmod(os.getpid() % 2**16, 256)
        self.peers = [f"127.{high}.{low}.{rank + 2}:{PORT}" for rank in range(nodes)]

    def node_prefix(self, rank):
        return []

    def close(self):
        pass


class Namespaces:
    """A namespace for each node, bridged in one more for the clients, who always reach everyone."""

    partitions = True

    def __init__(self, nodes):
        self._hub = _Namespace()
        self._nodes = [_Namespace() for _ in range(nodes)]
        self.peers = [f"{_address(rank)}:{PORT}" for rank in range(nodes)]
        self.client_prefix = self._hub.prefix
        links = ["link add name hub type bridge", "addr add 10.0.0.1/24 dev hub", "link set hub up"]
        for rank, node in enumerate(self._nodes):
            links.append(f"link add name v{rank} type veth peer name eth0 netns {node.holder.pid}")
            links.append(f"link set v{rank} master hub up")
        self._hub.feed(["ip", "-batch", "-"], links)
        for rank, node in enumerate(self._nodes):
            setup = [f"addr add {_address(rank)}/24 dev eth0", "link set eth0 up", "link set lo up"]
            node.feed(["ip", "-batch", "-"], setup)
        self._cuts = []

    def node_prefix(self, rank):
        return self._nodes[rank].prefix

    def cut(self, senders, receivers):
        """Drops every packet from a sender to a receiver, and returns the function that mends."""
        table = f"cut{len(self._cuts)}"
        self._cuts.append(table)
        sources = ", ".join(map(_address, senders))
        chain = ["chain input {", "type filter hook input priority 0"]
        rules = [f"table ip {table} {{", *chain, f"ip saddr {{ {sources} }} drop", "}", "}"]
        self._nft(receivers, rules)
        return lambda: self._nft(receivers, [f"delete table ip {table}"])

    def _nft(self, ranks, lines):
        for rank in ranks:
            self._nodes[rank].feed(["nft", "-f", "-"], lines)

    def close(self):
        for namespace in [self._hub, *self._nodes]:
            namespace.holder.communicate()


def _address(rank):
    return f"10.0.0.{rank + 2}"


class _Namespace:
    """Lives as long as a `cat` that reads from this process, so nothing is left behind."""

    def __init__(self):
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.holder = subprocess.Popen(["unshare", "--net", "sh", "-c", "echo; exec cat"], **pipes)
        if not self.holder.stdout.readline():
            raise OSError("cannot make a network namespace")
        self.prefix = ["nsenter", f"--net=/proc/{self.holder.pid}/ns/net"]

    def feed(self, command, lines):
        subprocess.run(self.prefix + command, input="\n".join(lines) + "\n", text=True, check=True)
