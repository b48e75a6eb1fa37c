"""The stepping world with several masters, and a supplier, ash, whose hosts' cores are finite.

Each run has one group at ash. A step of it takes `costs_s[run]`, which placement cannot see.
"""

from statistics import mean

from msgspec.structs import replace
from support import stepping, toys

from convoy.host.agent import TICK_S
from convoy.host.base.worker_messages import Create
from convoy.host.load.host_load import ANSWER_CPU_S
from convoy.host.workers.stepper import Stepper
from convoy.master.masters import Masters
from convoy.scenario.model.definition import Wire
from convoy.wire.formats.records import Kind


class Cores:
    """Shared evenly among the jobs in hand."""

    def __init__(self, world, count):
        self.world, self.count, self.jobs, self.since_s, self.version = world, count, {}, 0.0, 0
        self.busy_s = 0.0

    def run(self, cpu_s, done):
        self._settle()
        self.jobs[done] = cpu_s
        self.busy_s += cpu_s
        self._plan()

    def _speed(self):
        return min(self.count / max(len(self.jobs), 1), 1.0)

    def _settle(self):
        spent_s, self.since_s = (self.world.now_s - self.since_s) * self._speed(), self.world.now_s
        self.jobs = {done: left_s - spent_s for done, left_s in self.jobs.items()}

    def _plan(self):
        self.version += 1
        if self.jobs:
            self.world.after(max(min(self.jobs.values()), 0) / self._speed(), self._finish, self.version)

    def _finish(self, version):
        if version == self.version:
            self._settle()
            del self.jobs[done := min(self.jobs, key=self.jobs.get)]
            self._plan()
            done()


class CostlyGroup(toys.ToyGroup):
    busy_s = 0.0

    def advance(self, inputs, count, budget_s, what="step"):
        cost_s = self.cost_s()
        done, rows = super().advance(inputs, min(count, int(budget_s / cost_s) + 1), budget_s, what)
        self.busy_s += done * cost_s
        return done, rows


class Worker(stepping.Worker):
    busy = False

    def send(self, message):
        host = self.host
        if isinstance(message, Create):
            group = CostlyGroup(message.spec, host.files)
            run, free = (
                message.start.copy.partition(".")[0],
                message.start.held_step - host.world.most_replayed,
            )
            group.cost_s = lambda: 1e-5 if group.step < free else host.cost_s(run)
            self.stepper = Stepper(message, lambda: group, self.answers.append, lambda: group.busy_s)
        else:
            self.stepper.receive(message)
        host.after(0, self._work)

    def _work(self):
        if self.events is None or self.busy:
            return
        group = self.stepper.group
        before_s = group.busy_s
        self.stepper.work()
        answers, self.answers[:] = self.answers[:], []
        if answers:
            self.busy = True
            self.host.cores.run(group.busy_s - before_s + ANSWER_CPU_S, lambda: self._answer(answers))

    def _answer(self, answers):
        self.busy = False
        if self.events:
            self.events.answered(answers)
        self._work()


class Host(stepping.Host):
    worker_type = Worker
    throttle, stopped_until_s = 1.0, 0.0

    def __init__(self, world, name, supplier, round_trip_s, cores, exact_state=True):
        self.cores, self.links = Cores(world, cores), {}
        interface = toys.interface(supplier, scouts=False, exact_state=exact_state)
        settings = {"cores": cores, "memory_bytes": 1 << 40, "recovery_target_s": 10.0}
        super().__init__(world, name, interface, round_trip_s, **settings)

    def start(self):
        self.world.after(self.world.random.random() * TICK_S, super().start)

    def cost_s(self, run):
        return self.throttle * self.world.costs_s[run] if self.config.supplier == "ash" else 1e-6

    def slow(self, how):
        """Fivefold: its processor is `throttled`, or its processes are `stopped` for most of the time."""
        if how == "throttled":
            self.throttle = 5.0
        else:
            period_s = self.world.random.uniform(0.05, 0.25)
            self.stopped_until_s = self.world.now_s + 0.8 * period_s
            self.world.after(period_s, self.slow, how)

    def after(self, delay_s, call, *arguments):
        self.world.after(max(delay_s, self.stopped_until_s - self.world.now_s), call, *arguments)

    def _tick(self, agent):
        if not self.link:
            self.link = True
            for name, masters in self.world.masters.by_name.items():
                masters.host_connected(self.name, self.config.supplier, self.world.now_s)
                agent.connected(name)
        agent.meter.note_probe(1e-4 * self.throttle)
        agent.tick()
        self.world.after(TICK_S, self.after, 0, self._tick, agent)

    def hear(self, broker, message):
        def deliver(data):
            self.agent.receive(broker, stepping._to_host(data))
            self.agent.review()

        self.carry(message, lambda data: self.after(0, deliver, data))

    def send(self, broker, message):
        masters, world = self.world.masters.by_name[broker], self.world
        self.carry(message, lambda data: masters.receive(self.name, stepping._from_host(data), world.now_s))


class Brokers:
    """They take the runs in turn."""

    def __init__(self, world, count):
        def sender(name):
            return lambda host, message: world.hosts[host].hear(name, message)

        self.by_name = {
            f"b{n}": Masters(f"b{n}", sender(f"b{n}"), world.random.random()) for n in range(count)
        }
        self._of = {}

    def lead(self, job, *arguments):
        self._of[job.id] = self.by_name[f"b{len(self._of) % len(self.by_name)}"]
        self._of[job.id].lead(job, *arguments)

    def saved(self, run, *arguments):
        self._of[run].saved(run, *arguments)

    def status(self, run):
        return self._of[run].status(run)

    def validate(self):
        for masters in self.by_name.values():
            masters.validate()


class Loaded(stepping.World):
    most_replayed = float("inf")  # a new copy's earlier steps cost next to nothing, as if it had an image

    def __init__(self, seed=0, masters=3, hosts=3, cores=1.0, round_trip_s=0.06, exact_state=True):
        super().__init__(seed)
        self.masters, self.costs_s, self.scenarios, self.ash = Brokers(self, masters), {}, {}, []
        for each in self.masters.by_name.values():
            self.after(self.random.random(), self._tick_masters, each)
        for name, share in ("elm", 2 / 3), ("oak", 1.0):
            self.hosts[name] = Host(self, name, name, round_trip_s * share, 1000.0, exact_state=False)
        for _ in range(hosts):
            self.add_host(cores, round_trip_s, exact_state)
        self.run(3)

    def _tick(self):
        """Each master has a clock of its own."""

    def _tick_masters(self, masters):
        masters.tick(self.now_s, self.now_s + 1e9)
        self.after(0.05, self._tick_masters, masters)

    def add_host(self, cores=1.0, round_trip_s=0.06, exact_state=True):
        name = f"ash-{len(self.ash) + 1}"
        self.hosts[name] = Host(self, name, "ash", round_trip_s, cores, exact_state)
        self.ash.append(self.hosts[name])
        return self.hosts[name]

    def loop(self, steps, cost_s):
        """A one-step loop of ash and elm."""
        return self._run(toys.ring(["ash", "elm"], steps), cost_s)

    def reader(self, steps, cost_s, *suppliers):
        """A unit at ash, downstream of their loop. One supplier's loop is as fast as can be."""
        ring = toys.ring(["ash", *suppliers], steps)
        wires = (Wire("u1.x", "u0.a"), *ring.connections[1:-1], Wire(f"u{len(suppliers)}.x", "u1.a"))
        return self._run(replace(ring, connections=wires), cost_s)

    def _run(self, scenario, cost_s):
        self.costs_s[f"run{len(self.logs)}"] = cost_s
        log = self.submit(scenario, scouts=False)
        self.scenarios[log] = scenario
        return log

    def host_of(self, log):
        return self.hosts[log.status().units["u0"].host]

    def check_rows(self):
        for log in self.logs:
            rows = log.rows() or log.rows(Kind.DRAFT_ROWS)  # if it has had only one copy
            assert rows == toys.lockstep(replace(self.scenarios[log], stop_s=float(len(rows) - 1)))

    def moves(self):
        return sum(len(log.status().moves) for log in self.logs)

    def spread(self, span_s):
        """The busiest host's CPU in steps for each of its cores, over the mean."""
        before_s = {host: host.agent.meter.step_cpu_s for host in self.ash}
        self.run(span_s)
        used_s = [(host.agent.meter.step_cpu_s - before_s[host]) / host.config.cores for host in self.ash]
        return max(used_s) / mean(used_s)

    def paces(self, span_s):
        """Of the runs under way, by their steps and not their saves, which come in lumps."""

        def steps():
            runs = (run for masters in self.masters.by_name.values() for run in masters._runs.values())
            return {run._log: run.exact.ready_step for run in runs}

        before = steps()
        self.run(span_s)
        return {log: (step - before[log]) / span_s for log, step in steps().items()}
