"""A run, what-ifs that start from it and from each other, and faults all the while.

Whatever a run has saved must be what its scenario gives from step 0, with the same warnings.
"""

import itertools
from functools import cache

from msgspec.structs import replace
from support import banded, toys
from support.front import SUPPLIERS, Host, batch_of

from convoy.scenario.model.definition import Event, StartFrom
from convoy.wire.messages import requests as rq
from convoy.wire.messages.status import ENDED, Warnings
from sim.archive.world import ArchivingCluster

ALARMS = "did not give", "taken back", "unfaithful", "other rows"  # a flipped bit excuses those of one run


def warns(unit, step):
    return unit == "u1" and step > 20 and step * 7919 % 23 < 9


class WarningGroup(toys.ToyGroup):
    def advance(self, inputs, count, budget_s, what="step"):
        first, (count, rows) = self.step + 1, super().advance(inputs, count, budget_s / 10, what)
        bits = (sum(warns(unit.name, first + n) << n for n in range(count)) for unit in self.spec.units)
        self.warned = {at: own for at, own in enumerate(bits) if own}
        return count, rows


class Flaw:
    """Stands for a flipped bit, once `errs` says so."""

    def __init__(self):
        self.errs, self.flips = lambda what: False, 0

    def __call__(self, what, step):
        self.flips += (errs := self.errs(what))
        return 10**6 * errs


class SlowHost(Host):
    slice_s = 0.2  # so that faults meet replays

    def offers(self):
        return [replace(each, step_cost_s=0.02) for each in super().offers()]

    def make_group(self, spec):
        return (WarningGroup if self.world.has_warnings else toys.ToyGroup)(spec, self.files, self.world.flaw)


class World(ArchivingCluster):
    has_warnings = False

    def __init__(self, seed, is_coupled):
        self.is_coupled = is_coupled
        super().__init__(seed, hosts=1 + seed % 3)

    def start_host(self, name, interface, **settings):
        interface = toys.for_mixing(interface)
        interface = banded.with_floats(interface) if self.is_coupled else interface
        self.hosts[name] = SlowHost(self, name, interface, 0.02, cores=100.0, **settings)


class Story:
    def __init__(self, seed, trace=False):
        self.trace = trace
        self.is_coupled = seed % 5 == 4
        self.cluster = cluster = World(seed, self.is_coupled)
        self.random = random = cluster.random
        cluster.has_warnings = not self.is_coupled and random.random() < 0.5
        has_images = random.random() < 0.7
        for host in cluster.hosts.values():
            host.has_images, host.is_pure = has_images, has_images and seed % 4 > 0
        self.siblings = random.choice([0, 3])  # of the first run, which may share its steps unasked
        cluster.flaw, self.has_erred = Flaw(), False
        self.scenarios, self.deleted = {}, set()
        self.oracle = cache(lambda run: banded.rows_of(self.scenarios[run]))

    def note(self, text):
        if self.trace:
            print(f"{self.cluster.now_s:9.3f} {text}")

    def first_scenario(self):
        scenario = toys.mixed(self.random, toys.random_scenario(self.random, SUPPLIERS, 300))
        scenario = replace(scenario, save_at=self.some_times(300))
        return banded.smoothed(self.random, scenario, 32) if self.is_coupled else scenario

    def some_times(self, stop_s):
        moments = 1.0, stop_s, *(float(self.random.randint(1, round(stop_s))) for _ in range(2))
        return tuple(self.random.sample(moments, self.random.randint(0, 3)))

    def what_if(self, parent):
        old, random = self.scenarios[parent], self.random
        at = random.choice([*old.save_at, old.stop_s, float(random.randint(1, round(old.stop_s)))])
        variant = self.variant(old, at)
        return replace(variant, save_at=self.some_times(variant.stop_s), start_from=StartFrom(parent, at))

    def variant(self, old, at):
        random = self.random
        stop_s = old.stop_s + 30 * random.randint(at + 30 > old.stop_s, 3)
        wired = [wire.target for wire in old.connections if wire.target[-1] in toys.INPUTS]
        event = Event(random.choice([*wired, f"{random.choice(list(old.units))}.c"]), at, set=77)
        return replace(old, stop_s=stop_s, events=(*old.events, event))

    def submit(self, scenarios):
        request = self.cluster.submission(scenarios, scouts=self.is_coupled or self.random.random() < 0.3)
        while isinstance(reply := self.cluster.ask(request), rq.Failure):
            assert not reply.refused, reply.text
            self.cluster.run(1)
        self.scenarios |= {run.id: each for run, each in zip(reply.runs, scenarios, strict=True)}
        self.note(f"submitted {[(r.id, s.start_from) for r, s in zip(reply.runs, scenarios, strict=True)]}")

    def strike(self):
        cluster, random = self.cluster, self.random
        kind, run = (
            random.choice(["broker", "broker", "host", "host", "pause", "delete", "vault", "error"]),
            self.any_run(),
        )
        self.note(f"{kind} {run}")
        if kind == "broker" and len(cluster.live()) == len(cluster.machines):
            (machine := cluster[random.choice(cluster.live())]).kill()
            cluster.after(random.choice([0.1, 2, 8]), machine.boot)
        elif kind == "host" and (host := random.choice(list(cluster.hosts.values()))).agent:
            host.kill()
            cluster.after(random.choice([0.1, 2, 8]), host.start)
        elif kind == "vault":
            for name in random.sample(list(cluster.vault), len(cluster.vault) // 2):
                del cluster.vault[name]
        elif kind == "error" and not (self.is_coupled or self.has_erred):
            self.has_erred, steps_left = True, itertools.count(random.randrange(600), -1)
            cluster.flaw.errs = lambda what: what == "step" and next(steps_left) == 0
        elif kind == "pause":
            cluster.ask(rq.Pause(batch_of([run])))
            cluster.run(random.random())
            while isinstance(cluster.ask(rq.Pause(batch_of([run]), resumes=True)), rq.Failure):
                cluster.run(1)
        elif kind == "delete" and len(self.scenarios) > len(self.deleted) + 1 and self.has_ended(run):
            self.deleted.add(run)
            cluster.ask(rq.Delete(run))

    def any_run(self):
        return self.random.choice([run for run in self.scenarios if run not in self.deleted])

    def has_ended(self, run):
        reply = self.cluster.ask(rq.GetStatus([run]))
        return not isinstance(reply, rq.Failure) and reply.runs[0].state in ENDED

    def run(self):
        cluster, random = self.cluster, self.random
        first = self.first_scenario()
        self.submit(
            [first, *(self.variant(first, float(random.randint(1, 300))) for _ in range(self.siblings))]
        )
        for _ in range(3):
            cluster.run(random.choice([0, 2, 20]))
            self.submit([self.what_if(self.any_run()) for _ in range(random.randint(1, 2))])
            for _ in range(random.randrange(4)):
                cluster.run(random.choice([0.25, 1, 4]) * random.random())
                self.strike()
        cluster.run(9)
        statuses = cluster.finish([run for run in self.scenarios if run not in self.deleted], 600)
        for status in statuses:
            self.check(status)
        alarmed = [each.notes for each in statuses if any(alarm in str(each.notes) for alarm in ALARMS)]
        assert len(alarmed) <= cluster.flaw.flips, alarmed

    def check(self, status):
        scenario = self.scenarios[status.id]
        self.note(f"{status.id}: {status.notes}")
        assert (status.state, status.error) == ("finished", None)
        assert self.cluster.rows(status.id) == self.oracle(status.id), f"{status.id} has other rows"
        steps = [k for k in range(1, status.steps + 1) if warns("u1", k)]
        has_warned = self.cluster.has_warnings and "u1" in scenario.units
        assert status.warnings == ({"u1": Warnings(len(steps), steps[0])} if has_warned else {})
        if start := scenario.start_from:
            assert (status.start_from.run, status.start_from.at) == (start.run, start.at)
