"""Real masters, agents and steppers on a fake clock, with toy models and a log that is just a list."""

import heapq
import itertools
import struct
from collections import Counter
from pathlib import Path
from random import Random

import msgspec
from support import toys

from convoy.fmi.run.progress import Progress
from convoy.fmi.runner.calls import Uncontained, Unwatchable
from convoy.host.agent import TICK_S, Agent
from convoy.host.base.worker_messages import Create, Opened
from convoy.host.owner.config import HostConfig
from convoy.host.owner.policy import least
from convoy.host.workers.stepper import Stepper
from convoy.master.masters import Masters
from convoy.master.placement.seat_owners import Arbiter
from convoy.master.report import ON_ONE_HOST
from convoy.scenario.resolve.resolver import resolve
from convoy.wire.formats import blocks
from convoy.wire.formats.records import Job, Kind
from convoy.wire.messages.hosting import Limits, Offered
from convoy.wire.messages.status import RunStatus
from convoy.wire.messages.stepping import FromHost, ToHost

_to_host, _from_host = msgspec.msgpack.Decoder(ToHost).decode, msgspec.msgpack.Decoder(FromHost).decode


class Log:
    def __init__(self, world, job):
        self.world, self.job = world, job
        self.records, self.saved, self.epoch = [], 0, 1

    def append(self, kind, mark, data):
        self.records.append((kind, mark, data))
        self.world.after(0.003, self._save, self.epoch, len(self.records))
        return len(self.records)

    def _save(self, epoch, index):
        if epoch == self.epoch:
            self.saved = index
            self.world.masters.saved(self.job.id, index, self.world.now_s)

    def read(self, kind, from_mark, limit_bytes):
        return [(m, data) for k, m, data in self.records[: self.saved] if k == kind and m >= from_mark][:3]

    def last(self, kind):
        return next(((m, data) for k, m, data in reversed(self.records[: self.saved]) if k == kind), None)

    def rows(self, of_kind=Kind.ROWS):
        """As the oracle gives them."""
        saved = [blocks.unpack(data) for kind, _, data in self.records[: self.saved] if kind == of_kind]
        plan = self.job.plan
        cells = struct.iter_unpack(f"<{plan.row_cells}q", b"".join(block.rows for block in saved))
        return [{column.name: row[column.cell] for column in plan.columns} for row in cells]

    def status(self):
        end = self.last(Kind.END)
        return (
            msgspec.msgpack.decode(end[1], type=RunStatus) if end else self.world.masters.status(self.job.id)
        )


def remarks(status):
    """Its notes, but for the one that any run gets whose supplier has been left with one host."""
    return [note for note in status.notes if not note.endswith(ON_ONE_HOST)]


def is_replay(message):
    """Whether it creates a move, or any other replay from step 0 of a group that has snapshots."""
    start = isinstance(message, Create) and message.start
    return start and (start.moving or (start.beginning and start.snapshots and not start.snapshot_step))


class Worker:
    delay_s = 0.0002  # of each message to it

    def __init__(self, host, events):
        self.host, self.events, self.caught_up_step = host, events, None
        self.slow_until_step, self.last_s = -1, 0.0
        self.stepper, self.stuck, self.answers, self.cpu = None, None, [], itertools.count(0, 0.02)

    def send(self, message):
        if is_replay(message):
            self.slow_until_step = message.start.held_step
        now_s, delay_s = self.host.world.now_s, self.delay_s
        if self.host.successor_delay_s and self.slow_until_step >= 0:
            delay_s += self.host.successor_delay_s * (self.progress().step < self.slow_until_step)
            self.last_s = max(self.last_s + 1e-9, now_s + delay_s)  # none overtakes another
            delay_s = self.last_s - now_s
        self.host.after(delay_s, self._attempt, self._receive, message)

    def _attempt(self, action, *arguments):
        if self.events is None or self.stuck:
            return
        try:
            action(*arguments)
        except Uncontained as reason:
            events, self.events = self.events, None
            self.stuck = toys.Crash(0, self.stepper.group.step + 1, False) if self.stepper else None
            events.answered([Opened(str(reason), isinstance(reason, Unwatchable))])
        except toys.Crash as crash:
            self.stuck = crash
            if not crash.hangs:
                self.events.ended(-11)

    def _receive(self, message):
        if isinstance(message, Create):
            group = self.host.make_group(message.spec)
            group.has_images = message.models[0].is_contained
            if group.has_images and message.models[0].is_pure:
                group.purity_problem = None

            def caught_up():
                if self.caught_up_step is None:
                    self.caught_up_step = group.step

            self.stepper = Stepper(message, lambda: group, self.answers.append, self.cpu.__next__, caught_up)
        else:
            self.stepper.receive(message)
        self.host.after(0.0002, self._attempt, self._work)

    def _work(self):
        self.stepper.work()
        answers, self.answers[:] = self.answers[:], []
        if answers:
            self.events.answered(answers)
        if not self.stepper.idle:
            self.host.after(self.host.slice_s, self._attempt, self._work)

    def progress(self):
        if self.stuck:
            return Progress(self.stuck.unit, self.stuck.step, int(self.stuck.unit >= 0 or bool(self.stepper)))
        return Progress(-1, self.stepper.group.step if self.stepper else 0, 0)

    def let_pass(self, broker):
        pass  # it has no mailbox

    def passed(self):
        return None

    def owes_rows(self):
        return False

    def runnable_cpu_s(self):
        return None

    def is_held_up(self):
        return False

    def cpu_shares(self):
        return []

    def may_have_lacked_memory(self):
        return False

    def is_stopped(self):
        return False

    def output(self):
        return lambda: ""

    def stop(self, gone=lambda: None):
        self.events, agent = None, self.host.agent
        if self.host.goodbye_s:
            self.host.after(self.host.goodbye_s, lambda: agent is self.host.agent and gone())
        else:
            gone()


class Host:
    """The agent's shell, and its library."""

    worker_type = Worker
    has_images = is_pure = reaches_out = False
    is_open = False  # as its master sees it: its copies are then kept apart in time
    successor_delay_s = 0.0  # more for each message to a replay, until it has caught up
    goodbye_s = 0.0  # that a worker's models take to end
    slice_s = 0.002  # the time that a worker takes between two slices of a block

    def __init__(self, world, name, interface, round_trip_s, **settings):
        self.world, self.name, self.interface, self.round_trip_s = world, name, interface, round_trip_s
        self.seats = settings.pop("seats", None)
        self.config = HostConfig(
            name=name, supplier=interface.supplier, data=Path(), credentials=Path(), models=Path(),
            brokers={"broker": "broker:1"}, scouts=interface.scouts, exact_state=interface.exact_state,
            **{"cores": 1.0, "memory_bytes": 1 << 30, "recovery_target_s": 1.0, "vault": "/v", **settings},
            vault_secret="s" * 32,
        )  # fmt: skip
        self.agent, self.link, self.cut = None, None, False
        self.unoffered = {}
        self.has_data = False  # of an earlier life
        self.start()

    def start(self):
        self.files, self.workers, self.numbers = {}, [], itertools.count()
        self.agent = Agent(self.config, self, self)
        self.agent.has_restarted, self.has_data = self.has_data, True
        self.after(0, self._tick, self.agent)

    def after(self, delay_s, call, *arguments):
        self.world.after(delay_s, call, *arguments)

    def make_group(self, spec):
        return toys.ToyGroup(spec, self.files, self.world.flaw)

    def kill(self):
        self.agent = None
        for worker in self.workers:
            worker.stop()
        self.hang_up()

    def hang_up(self):
        if self.link:
            self.link = None
            self.world.masters.host_lost(self.name, self.world.now_s)
            if self.agent:
                self.agent.disconnected("broker")

    def _tick(self, agent):
        if agent is self.agent:
            if not self.link and not self.cut:
                self.link = object()
                self.world.masters.host_connected(self.name, self.config.supplier, self.world.now_s)
                agent.connected("broker")
            agent.tick()
            self.world.after(TICK_S, self._tick, agent)

    def carry(self, message, deliver):
        link, data = self.link, msgspec.msgpack.encode(message)
        self.world.traffic[type(message).__name__] += 1
        delay_s = self.round_trip_s / 2 * (3 if getattr(message, "bulk", False) else 1)
        self.world.after(delay_s, lambda: link and link is self.link and deliver(data))

    def receive(self, data):
        self.agent.receive("broker", _to_host(data))
        self.agent.review()

    def send(self, broker, message):
        world = self.world
        self.carry(message, lambda data: world.masters.receive(self.name, _from_host(data), world.now_s))

    def now_s(self):
        return self.world.now_s

    def start_worker(self, events):
        self.workers = [worker for worker in self.workers if worker.events] + [self.worker_type(self, events)]
        return self.workers[-1]

    def record(self, event, **fields):
        return "ref"

    def new_file(self):
        return Path(str(next(self.numbers)))

    def discard(self, file):
        self.files.pop(file, None)

    def fetch(self, run, group, at_most_step, to, origin, done):
        stored = {} if self.world.vault_is_down else self.world.vault.get((run, group), {})
        if steps := [step for step in stored if step <= at_most_step]:
            self.files[to] = stored[max(steps)]
        agent, size_bytes = self.agent, len(self.files[to]) if steps else None
        self.world.after(0.3, lambda: agent is self.agent and done(size_bytes))

    def find(self, run, group, at_most_step, done):
        steps = [step for step in self.world.vault.get((run, group), ()) if step <= at_most_step]
        self.after(0.1, done, None if self.world.vault_is_down else max(steps, default=0))

    def store(self, run, group, step, file, origin, done):
        self.world.vault.setdefault((run, group), {})[step] = state = self.files.pop(file)
        self.world.after(0.3, done, len(state))

    def keep(self, name, file, models):
        self.world.vault[name] = self.files.pop(file)

    def fetch_kept(self, name, patience_s, to, done):
        if state := not self.world.vault_is_down and self.world.vault.get(name):
            self.files[to] = state
        agent = self.agent
        self.world.after(0.3, lambda: agent is self.agent and done(len(state) if state else None))

    def transfer_s(self, size_bytes):
        return 0.3

    def forget(self, run, group):
        self.world.vault.pop((run, group), None)

    unready = coming = ()
    pinned_in_preparation = set

    def offers(self):
        shared = least(self.config.defaults.seats, self.config.defaults.instances)
        return [
            Offered(
                self.interface,
                1e-5,
                1000,
                seats=least(self.seats, shared),
                shared_seats=shared,
                start="plain",
                limits=Limits(self.config.defaults.seats, self.config.defaults.instances, self.seats),
                is_contained=not self.is_open,
                reaches_out=self.reaches_out,
                keeps_pure_states=self.has_images and self.is_pure,
            )
        ]

    def host_seats(self, name):
        return self.seats

    def refusal(self, customer, spec, running, of_customer=None, has_started=False):
        return "no seat" if self.seats is not None and running["toy"] + len(spec.units) > self.seats else None

    def closes(self, customer, spec):
        return (self.interface.name,) if self.interface.customers == () else ()

    def model(self, name, sha256, customer=None):
        return toys.ToyModel(self.has_images, self.is_pure)

    def hang_timeout_s(self, name):
        return 3.0


class World:
    flaw = staticmethod(lambda what, step: False)

    def __init__(self, seed=0):
        self.random = Random(seed)
        self.now_s = 100.0
        self._events, self._order = [], itertools.count()
        self.hosts, self.logs, self.vault, self.traffic = {}, [], {}, Counter()
        self.seats = {}  # the directory's record
        self.vault_is_down = False
        self.fail_over()
        self._tick()

    def supplier(self, name, hosts=2, round_trip_s=0.06, scouts=True, exact_state=True, **settings):
        for number in range(1, hosts + 1):
            interface = toys.interface(name, scouts, exact_state)
            self.hosts[f"{name}-{number}"] = Host(
                self, f"{name}-{number}", interface, round_trip_s, **settings
            )

    def after(self, delay_s, call, *arguments):
        heapq.heappush(self._events, (self.now_s + delay_s, next(self._order), call, arguments))

    def _tick(self):
        self.masters.tick(self.now_s, self.now_s + 1e9)
        seats = self.masters.seats
        if news := seats.news(self.masters.needs_no_seats, self.now_s):
            seats.line = self.arbiter.hear("broker", news, self.now_s)
        if change := self.arbiter.decide(self.seats, self.now_s):
            self.after(0.003, change.apply, self.seats)
        self.after(0.05, self._tick)

    def fail_over(self):
        """A new master takes over every run, with some of the unsaved records."""
        for host in self.hosts.values():
            host.hang_up()
        self.masters = Masters("broker", lambda h, m: self.hosts[h].carry(m, self.hosts[h].receive), 0)
        self.masters.seats.record, self.arbiter = self.seats, Arbiter(self.now_s)
        self.masters.is_over = lambda run: any(log.job.id == run and log.last(Kind.END) for log in self.logs)
        for log in self.logs:
            log.saved = self.random.randint(log.saved, len(log.records))
            del log.records[log.saved :]
            log.epoch += 1
            if not log.last(Kind.END):
                self.masters.lead(log.job, log.epoch, log, self.now_s)

    def submit(self, scenario, interfaces=None, **settings):
        plan = resolve(scenario, interfaces or [host.interface for host in self.hosts.values()])
        plan = msgspec.structs.replace(plan, date=0)
        log = Log(self, Job(f"run{len(self.logs)}", "batch", "korvath", plan, self.now_s, **settings))
        self.logs.append(log)
        self.masters.lead(log.job, log.epoch, log, self.now_s)
        return log

    def run(self, seconds):
        end_s = self.now_s + seconds
        while self._events[0][0] <= end_s:
            self.now_s, _, call, arguments = heapq.heappop(self._events)
            call(*arguments)
        self.masters.validate()
        self.now_s = end_s

    def until(self, condition, limit_s=600):
        began_s = self.now_s
        while not condition():
            assert self.now_s - began_s < limit_s, [log.status() for log in self.logs]
            self.run(0.1)
        return self.now_s - began_s

    def finish(self):
        return self.until(lambda: all(log.last(Kind.END) for log in self.logs))

    def befall(self, host, fault, random, longest_s=10):
        """Strikes that host or the master, unless there is nothing to strike. It ends by itself."""
        match fault:
            case "kill" if host.agent:
                host.kill()
                self.after(random.uniform(0, longest_s), host.start)
            case "hang up":
                host.hang_up()
            case "cut":
                host.cut = True
                host.hang_up()
                self.after(random.uniform(0, longest_s), setattr, host, "cut", False)
            case "worker" if workers := [worker for worker in host.workers if worker.events]:
                random.choice(workers).events.ended(-9)
            case "fail over":
                self.fail_over()
            case "drain" if agent := host.agent:
                agent.draining = True
                self.after(random.uniform(0, longest_s), setattr, agent, "draining", False)
