"""A fake clock, processes and network. They know nothing of the protocol that runs on them."""

import heapq
from collections.abc import Callable
from itertools import count
from random import Random


class Streams(dict):
    """A random stream for each part of a simulation, by any name: `streams["link", source, target]`.

    A part draws only from its own. So one more message or disk write changes nothing that the others draw.
    """

    def __init__(self, seed):
        self._seed = seed

    def __missing__(self, part) -> Random:
        self[part] = Random(f"{self._seed} {part}")
        return self[part]


class Clock:
    def __init__(self):
        self.now_s = 0.0
        self._queue = []
        self._order = count()

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._queue, (self.now_s + delay_s, next(self._order), action, arguments))

    def run(self, duration_s):
        until_s = self.now_s + duration_s
        while self._queue and self._queue[0][0] <= until_s:
            self.now_s, _, action, arguments = heapq.heappop(self._queue)
            action(*arguments)
        self.now_s = until_s

    def run_until(self, condition, limit_s, step_s=0.05) -> bool:
        until_s = self.now_s + limit_s
        while not condition():
            if self.now_s >= until_s:
                return False
            self.run(step_s)
        return True


class Process:
    """One run of a program. What falls due while it is paused happens when it resumes; once dead, never."""

    def __init__(self, clock: Clock):
        self.clock = clock
        self.alive = True
        self._held = None

    @property
    def running(self):
        return self.alive and self._held is None

    def after(self, delay_s, action, *arguments):
        self.clock.after(delay_s, self.call, action, *arguments)

    def call(self, action, *arguments):
        if self._held is not None:
            self._held.append((action, arguments))
        elif self.alive:
            action(*arguments)

    def pause(self):
        if self._held is None:
            self._held = []

    def resume(self):
        held, self._held = self._held or [], None
        for action, arguments in held:
            self.after(0, action, *arguments)


class Network:
    """Links that keep order, as TCP does, except for the faults that are switched on."""

    def __init__(self, clock: Clock, streams: Streams):
        self.clock = clock
        self.streams = streams
        self.delay_s = 0.002
        self.loss = 0.0
        self.stray = 0.0  # the share of packets that come out of order, up to seconds late, and maybe twice
        self.cuts: set[tuple[str, str]] = set()  # one way each
        self.receivers: dict[str, Callable[[str, bytes], None]] = {}
        self._last_arrival_s = {}

    def send(self, source, target, packet: bytes):
        random = self.streams["link", source, target]
        if (source, target) in self.cuts or (self.loss and random.random() < self.loss):
            return
        if self.stray and random.random() < self.stray:
            self.clock.after(random.expovariate(1.0), self._deliver, source, target, packet)
            if random.random() < 0.5:
                return
        now_s = self.clock.now_s
        earliest_s = self._last_arrival_s.get((source, target), 0.0) + 1e-6
        arrival_s = max(now_s + self.delay_s * (0.5 + random.random()), earliest_s)
        self._last_arrival_s[source, target] = arrival_s
        self.clock.after(arrival_s - now_s, self._deliver, source, target, packet)

    def cut(self, side, other_side, both_ways=True):
        self.cuts |= {(a, b) for a in side for b in other_side if a != b}
        if both_ways:
            self.cut(other_side, side, both_ways=False)

    def heal(self):
        self.cuts.clear()

    def _deliver(self, source, target, packet):
        if receiver := self.receivers.get(target):
            receiver(source, packet)
