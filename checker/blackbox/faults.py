"""The faults. Each injects itself, records that, and returns the function that heals it."""


def _nothing():
    pass


class Faults:
    def __init__(self, nodes, network, streams, history, dice):
        self._nodes, self._network, self._streams = nodes, network, streams
        self._history, self._dice = history, dice
        self._held = set()  # paused nodes, which a second fault leaves alone
        self.leader = 0  # as last reported

    def inject(self, fault):
        """Each kind of fault in a schedule is the name of a method."""
        return getattr(self, fault.kind)(fault) if self._free() else _nothing

    def crash(self, fault):
        return self._crash(fault.kind, self._victims(fault), fault.disk)

    def blackout(self, fault):
        return self._crash(fault.kind, self._free(), "own")

    def overwhelm(self):
        """Destroys the disks of two or more hosts. Sparing the voters tests the batches alone."""
        hosts = list(dict.fromkeys(self._nodes.hosts))
        number = self._dice.randint(2, len(hosts))
        lost = hosts[-number:] if self._dice.random() < 0.5 else self._dice.sample(hosts, number)
        victims = [rank for rank in self._nodes.ranks if self._nodes.hosts[rank] in lost]
        disks = ["empty", "old"] + (["gone"] if number < len(hosts) else [])
        return self._crash("overwhelm", victims, self._dice.choice(disks))

    def _crash(self, kind, victims, disk):
        self._history.add("fault", kind=kind, nodes=victims, disk=disk)
        self._nodes.kill(victims)
        for rank in victims:
            self._nodes.damage(rank, disk, self._dice)
        return _nothing if disk == "gone" else lambda: self._nodes.start(victims)

    def pause(self, fault):
        return self._pause(fault.kind, self._victims(fault))

    def solitude(self, fault):
        """Pauses all but the target, which must then acknowledge nothing new."""
        spared = self._victims(fault)
        return self._pause(fault.kind, [rank for rank in self._free() if rank not in spared])

    def _pause(self, kind, victims):
        self._history.add("fault", kind=kind, nodes=victims)
        self._held.update(victims)
        self._nodes.pause(victims)

        def heal():
            self._held.difference_update(victims)
            self._nodes.resume(victims)

        return heal

    def partition(self, fault):
        return self._cut(fault, lambda one, other: [(one, other), (other, one)])

    def one_way(self, fault):
        return self._cut(fault, lambda one, other: [self._dice.sample([one, other], 2)])

    def _cut(self, fault, directions):
        """Cuts the target off from all others or, as a faulty switch would, from some."""
        victims = self._victims(fault)
        others = [rank for rank in self._nodes.ranks if rank not in victims]
        if not self._network.partitions:
            self._history.add("fault", kind="skipped partition", nodes=[])
            return _nothing
        if self._dice.random() < 0.3:
            others = self._dice.sample(others, self._dice.randint(1, len(others)))
        cuts = directions(victims, others)
        self._history.add("fault", kind=fault.kind, nodes=victims, cuts=cuts)
        menders = [self._network.cut(senders, receivers) for senders, receivers in cuts]

        def heal():
            for mend in menders:
                mend()

        return heal

    def kill_client(self, fault):
        return self._client_fault(fault, lambda stream: stream.kill_client())

    def twin(self, fault):
        return self._client_fault(fault, lambda stream: stream.resubmit(self._dice, False))

    def conflict(self, fault):
        return self._client_fault(fault, lambda stream: stream.resubmit(self._dice, True))

    def _client_fault(self, fault, action):
        self._history.add("fault", kind=fault.kind, nodes=[])
        for stream in self._streams:
            action(stream)
        return _nothing

    def _free(self):
        return [rank for rank in self._nodes.running() if rank not in self._held]

    def _victims(self, fault):
        free, hosts = self._free(), self._nodes.hosts
        chosen = self._dice.choice(free)
        if fault.target.startswith("leader") and self.leader in free:
            chosen = self.leader
        if fault.target.endswith("host"):
            return [rank for rank in free if hosts[rank] == hosts[chosen]]
        return [chosen]
