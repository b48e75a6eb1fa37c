"""One seed: the whole system under random work and faults. Once healed, it must finish and tidy up."""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from msgspec.structs import replace
from support import toys

from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim import admission
from sim.checker import require
from sim.faults import FAULTY_S, WIDER_FROM, Faults
from sim.system.checker import leftovers
from sim.system.clients import Clients
from sim.system.cluster import Cluster, Host
from sim.system.models import MOST_UNITS, fits, random_scenario

SUPPLIERS = ["ash", "birch", "cedar"]
PATIENCE_S = 60.0  # after healing, some run must save a step or end this often
TIDY_S = 20.0
MIXED_FROM = 1_000_000  # seeds from here on have units' own steps, same-step connections, means and events
IMAGES_FROM = 2_000_000  # and from here on, most hosts have images
PURE_FROM = 6_000_000  # and from here on, most of those watch for purity
ERRING_FROM = 7_000_000  # and from here on, a copy from step 0 gives one wrong row in most runs


# Short runs reach the code behind these limits only if the limits are small.
SMALL_LIMITS = {
    "convoy.master.copies.feeder._CREDIT_STEPS": 40,
    "convoy.master.copies.feeder._BLOCK_BYTES": 500,
    "convoy.master.copies.feeder._FLIGHT_BYTES": 2000,
    "convoy.master.copies.feeder._BULK_FLIGHT_BYTES": 1000,
    "convoy.master.copies.feeder._BULK_STEPS": 20,
    "convoy.master.dataflow._BATCH_STEPS": 8,
    "convoy.master.saver._RECORD_STEPS": 16,
    "convoy.master.exact.sheet._TABLE_STEPS": 4,
    "convoy.master.exact.sheet._READ_BYTES": 1,
    "convoy.master.scouts.window._FIRST_STEPS": 16,
    "convoy.master.scouts.account._LEAST_REST": 4,
    "convoy.master.copies.supervisor._MOVE_S": 3.0,
    "convoy.master.copies.supervisor._FAR_BEHIND_S": 0.0,
    "convoy.wire.formats.packed_batch._SHARED_FROM_BYTES": 0,
    "convoy.host.snapshots.schedule._ORIGIN_FROM_BYTES": 0,
    "convoy.host.snapshots.schedule.LARGE_BYTES": 0,
    "convoy.host.workers.stepper._RESEND_BYTES": 300,
    "convoy.host.copy._OUTLOOK_S": 1.0,
}
REPEAT_LIMITS = {
    "convoy.master.copies.seconds._TWIN_FROM_S": 1e-9,
    "convoy.master.copies.seconds._BLOCK_STEPS": 8,
    "convoy.master.saver._DRAFT_AFTER_S": 0.3,
}
SNAPSHOT_MODULES = ["master.copies.roster", "master.copies.seconds", "host.snapshots.schedule"]
# The moments at which a fault is most likely to fall between two halves of something.
AMBUSHED = [
    "Reserve", "Reserved", "Declined", "Start", "Reading", "Attach", "Attach", "Attached", "Failed", "Failed",
    "Lost", "Release", "Detach", "Strays",
]  # fmt: skip
# A model that is given a lie may choke on it, and a scout may overlook the step at which its model fails.
MISHAPS = {
    "choke": 1.0, "overlook": 0.9,
    "lie": 0.002, "scout fails": 0.2, "restore wrongly": 0.5, "damaged snapshot": 0.4, "full disk": 0.3,
    "error in restoring": 0.4, "crash in restoring": 0.4, "crash in saving": 0.05, "go wrong later": 0.8,
}  # fmt: skip


class Story(Faults):
    host_type, few_scout_cores, scouted_share = Host, 1e-4, 0.7

    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.replicas = random.choice([3, 3, 3, 5])
        brokers, witness = self.replicas + random.choice([0, 0, 0, 1, 2]), random.random() < 0.5
        super().__init__(Cluster(random.getrandbits(64), brokers, self.replicas, witness), trace)
        self.checker, self.hosts = self.cluster.checker, self.cluster.hosts
        self.names = list(self.brokers)
        self.clients = Clients(self.cluster, self.streams["clients"], self.note)
        self.listed = set(self.names)  # the brokers that the operator knows to be in the directory
        self.leaving = set()  # the brokers that the operator is replacing
        self.batches = 0
        self.mixes, self.has_images = seed >= MIXED_FROM, seed >= IMAGES_FROM
        self.has_pure = seed >= PURE_FROM
        self.limits = self.some_of(SMALL_LIMITS, 0.5) | self.some_of(REPEAT_LIMITS, 0.6)
        self.waits = seed >= admission.WAITING_FROM
        self.limits |= admission.limits(seed)
        self.limits["convoy.host.copy._SILENT_S"] = 10.0
        if random.random() < 0.7:
            self.limits |= {f"convoy.{module}.SNAPSHOT_MARGIN_STEPS": 4 for module in SNAPSHOT_MODULES}
        self.cluster.chances = self.some_of(MISHAPS, 0.35)
        if seed >= ERRING_FROM:  # two wrong copies of a group may rightly fail its run, so no other errs
            self.cluster.chances |= {"err": 0.3, "lie": 0, "restore wrongly": 0, "go wrong later": 0}
        self.note(f"{brokers} brokers, {self.replicas} replicas, witness {witness}")
        self.note(f"small limits {self.limits}, mishaps {self.cluster.chances}")
        self.suppliers = SUPPLIERS[: random.choice([2, 3, 3])]
        self.places = random.choice(["ample", "ample", "ample", "scarce", "tight"])
        for supplier in self.suppliers:
            self.found(supplier)
        # Each seed has only some kinds of fault, so that rare ones get long stretches to themselves.
        broker_faults = [
            self.crash, self.cut_power, self.cut_all_power, self.swap_disk, self.damage_record,
            self.fill_disk, self.slow_disk, self.pause, self.partition, self.cut_one_way,
            self.nearly_fill_disk,
            self.degrade_network, self.stop_gently, self.add_broker, self.replace_broker,
            self.overload,
        ]  # fmt: skip
        host_faults = [
            self.kill_host, self.kill_supplier, self.pause_host, self.cut_host, self.cut_supplier,
            self.cut_link, self.drop_link, self.kill_worker, self.drain, self.slow_host,
            self.break_vault, self.kill_master_and_host, self.cut_all_power_and_hosts, self.sicken,
            self.stop_worker,
        ]  # fmt: skip
        self.broker_faults = random.sample(broker_faults, random.randint(1, 6))
        self.host_faults = random.sample(host_faults, random.randint(1, 6))
        self.broker_gap_s, self.host_gap_s = random.choice([1.0, 3.0, 6.0]), random.choice([0.5, 1.5, 4.0])
        self.ambushed = set(random.sample(AMBUSHED, random.randint(0, 4)))
        traps = [self.kill_worker, self.kill_host, self.pause, self.crash, *[self.strand, self.drop_link] * 2]
        self.traps, self.alertness, self.sprung_s = random.sample(traps, 2), random.choice([0.1, 0.5]), 0.0
        self.cluster.tap = self.ambush
        if seed >= WIDER_FROM:
            self.skewed = random.choice(self.names)
            self.broker_faults += random.sample([self.skew_clock, self.replace_several], random.randint(1, 2))

    def some_of(self, options, share):
        """Each is drawn from its own stream, so that adding or removing one changes no other."""
        return {name: value for name, value in options.items() if self.streams[name].random() < share}

    def interface(self, supplier, random):
        interface = toys.interface(supplier, random.random() < 0.85, random.random() < 0.7)
        return toys.for_mixing(interface) if self.mixes else interface

    def found(self, supplier):
        """Any one host can hold a whole run, unless places are tight: then it takes all of them together."""
        random = self.streams["supplier", supplier]
        interface = self.interface(supplier, random)
        round_trip_s = random.uniform(0.02, 0.08)
        settings = {
            "cores": random.choice([1, 1, 0.01]),
            "scout_cores": random.choice([None, None, self.few_scout_cores]),
        }
        for number in range(1, random.choice([1, 2, 2, 3]) + 1):
            if self.places == "scarce":
                settings |= random.choice([{"seats": MOST_UNITS}, {"memory_bytes": 25 << 20}])
            elif self.places == "tight":
                settings["seats"] = random.randint(1, 4)
            name = f"{supplier}-{number}"
            self.clock.run(random.random() * 0.1)
            self.hosts[name] = host = self.host_type(self.cluster, name, interface, round_trip_s, **settings)
            host.has_images = self.has_images and interface.exact_state and random.random() < 0.85
            host.is_pure = self.has_pure and random.random() < 0.9
            host.is_open = not host.has_images
            host.slice_steps, host.slice_s = random.choice([(200, 0.002), (20, 0.2), (5, 0.1), (5, 0.2)])
            self.note(f"{name}: {settings}, scouts {interface.scouts}, exact_state {interface.exact_state}")

    def run(self):
        with ExitStack() as stack:
            for name, value in self.limits.items():
                stack.enter_context(patch(name, value))
            self.clock.run(1.0)
            self.repeat(self.submit, 6.0)
            self.repeat(self.clients.poll, 0.5)
            self.repeat(self.clients.read, 1.0)
            self.repeat(self.clients.cancel, 30.0)
            self.repeat(self.clients.delete, 5.0)
            self.repeat(self.clients.set_retention, 8.0)
            if self.waits:
                self.repeat(self.clients.pause, 6.0)
                self.repeat(self.clients.cancel, 8.0)
            self.repeat(self.strike_broker, self.broker_gap_s)
            self.repeat(self.strike_host, self.host_gap_s)
            self.tend()
            self.take_turn(self.submit)
            self.clock.run(FAULTY_S)
            self.heal()
            self.check_progress()
            self.check_results()
            self.check_tidy()
        return self

    def repeat(self, action, mean_gap_s):
        def turn():
            if self.faulty:
                self.take_turn(action)
                self.repeat(action, mean_gap_s)

        self.clock.after(self.streams["gaps", action.__name__].expovariate(1 / mean_gap_s), turn)

    # Work

    def submit(self):
        random = self.random
        self.batches += 1
        names = [f"s{self.batches}{letter}" for letter in "abcd"[: random.choice([1, 1, 2, 3]) + self.waits]]
        scenarios = [self.scenario(name) for name in names]
        if tables := next((each.tables for each in scenarios if each.tables), None):
            scenarios = [replace(each, tables=each.tables and tables) for each in scenarios]
        self.clients.submit(
            scenarios, scouts=random.random() < self.scouted_share, priority=random.choice([0, 0, 1, -1])
        )

    def scenario(self, name):
        seats = [(host.interface.supplier, host.seats or MOST_UNITS) for host in self.hosts.values()]
        while not fits(scenario := random_scenario(self.random, name, self.suppliers, self.mixes), seats):
            pass
        return scenario

    def logs(self):
        return [DIRECTORY, *self.unended(), *self.clients.runs]

    def unended(self):
        """A run that full disks have stalled can be deleted without ever ending."""
        return [run for run in self.clients.kept() if not self.checker.runs[run].end]

    def tend(self):
        for name in self.cluster.live():
            if self.streams["scrubs"].random() < 0.1:  # mostly, the product should meet the damage first
                self.scrub(self.brokers[name])
            self.discharge(self.brokers[name])
        self.clock.after(0.5, self.tend)

    # Faults of brokers

    def pick_broker(self):
        """Mostly a master."""
        names = [name for name in self.names if name != self.lost]
        masters = [name for name in names if self.brokers[name].broker.held.led]
        return self.random.choice(masters if masters and self.random.random() < 0.6 else names)

    def strike_broker(self):
        fault, name = self.random.choice(self.broker_faults), self.pick_broker()
        self.note(f"{fault.__name__} {name}")
        fault(name)

    def strand(self, name):
        """What it has sent to hosts arrives once it has been deposed."""
        before = set(self.network.cuts)
        self.network.cut([name], [*self.names, *self.hosts])
        self.clock.after(
            self.random.uniform(2, 4), self.network.cuts.difference_update, self.network.cuts - before
        )

    def overload(self, name):
        self.brokers[name].turn_s = self.random.choice([0.005, 0.03, 0.1])
        self.much_later(setattr, self.brokers[name], "turn_s", 0.0)

    def stop_gently(self, name):
        machine = self.brokers[name]
        if machine.process.running:
            process = machine.process
            machine.broker.stop().then(lambda _: process.after(0, self.crash, name))

    def add_broker(self, _, then=lambda: None):
        name = f"b{len(self.brokers) + 1}"

        def added():
            self.listed.add(name)
            then()

        if len(self.brokers) < 8:
            self.names.append(name)
            self.cluster.start_machine(name)
            self.clients.operate(admin.AddBroker(name, f"{name}:443", name), added)

    def replace_broker(self, name):
        """One that works, or one that has just died for good."""
        if not self.leaving:
            self.replace_too(name)

    def replace_several(self, _):
        if not self.leaving:
            for name in self.random.sample(self.names, self.random.randint(2, 3)):
                self.replace_too(name)

    def replace_too(self, name):
        if name in self.listed and len(self.brokers) < 8:
            self.leaving.add(name)
            self.lose_for_good(name)
            self.add_broker(name, lambda: self.remove_when_replaced(name))

    def remove_when_replaced(self, name):
        """Brokers refuse a removal that would leave too few, so the other newcomers must be added first."""
        if len(self.listed - self.leaving) >= self.replicas or not self.clients.unanswered:
            self.clients.operate(admin.RemoveBroker(name))
        else:
            self.cluster.after(1.0, self.remove_when_replaced, name)

    def skew_clock(self, _):
        """Always the same broker's, by more than any retention."""
        self.brokers[self.skewed].skew_s = self.random.choice([-200, 0, 200, 200]) * 86_400

    # Faults of hosts

    def pick_host(self):
        """Mostly one at work."""
        hosts = list(self.hosts.values())
        busy = [host for host in hosts if host.process.alive and host.agent.copies]
        return self.random.choice(busy if busy and self.random.random() < 0.8 else hosts)

    def colleagues(self, host):
        return [other for other in self.hosts.values() if other.interface is host.interface]

    def strike_host(self):
        fault, host = self.random.choice(self.host_faults), self.pick_host()
        self.note(f"{fault.__name__} {host.name}")
        fault(host)

    def ambush(self, host, broker, message):
        """Strikes while the message is on its way, or just after."""
        if self.faulty and (kind := type(message).__name__) in self.ambushed:
            random = self.streams["ambushes", kind]
            if random.random() < self.alertness:
                delay_s = random.random() * 0.7 * host.round_trip_s
                self.clock.after(delay_s, self.take_turn, self.spring, host, broker)

    def spring(self, host, broker):
        if self.faulty and broker != self.lost and self.clock.now_s > self.sprung_s + 0.5:
            self.sprung_s, fault = self.clock.now_s, self.random.choice(self.traps)
            self.note(f"ambush: {fault.__name__} between {host.name} and {broker}")
            if fault == self.drop_link:
                fault(host, broker)
            else:
                fault(host if fault in (self.kill_worker, self.kill_host) else broker)

    def much_later(self, action, *arguments):
        """Long enough, often, for a host to be given up."""
        self.clock.after(self.random.choice([0.5, 5, 12]) * self.random.random(), action, *arguments)

    def revive_host(self, host):
        if not host.process.alive:
            self.note(f"start {host.name}")
            host.start()

    def is_needed(self, host):
        return host is self.colleagues(host)[0] or self.places == "tight"

    def sicken(self, host):
        host.sick = True
        if self.is_needed(host) or self.random.random() < 0.5:
            self.much_later(setattr, host, "sick", False)

    def kill_host(self, host):
        host.kill(closing=self.random.random() < 0.5)
        if self.is_needed(host) or self.random.random() < 0.8:  # else it stays dead
            self.much_later(self.revive_host, host)

    def kill_supplier(self, host):
        for each in self.colleagues(host):
            self.kill_host(each)

    def kill_master_and_host(self, host):
        self.random.choice([self.crash, self.cut_power])(self.pick_broker())
        self.kill_host(host)

    def cut_all_power_and_hosts(self, host):
        if self.random.random() < 0.3:
            self.cut_all_power(None)
            for each in self.hosts.values():
                self.kill_host(each)

    def pause_host(self, host):
        host.process.pause()
        self.much_later(host.process.resume)

    def cut_hosts(self, hosts, brokers):
        sides, before = [[host.name for host in hosts], brokers], set(self.network.cuts)
        self.random.shuffle(sides)
        self.network.cut(*sides, both_ways=self.random.random() < 0.6)
        self.much_later(self.network.cuts.difference_update, self.network.cuts - before)

    def cut_host(self, host):
        self.cut_hosts([host], self.names)

    def cut_supplier(self, host):
        self.cut_hosts(self.colleagues(host), self.names)

    def cut_link(self, host):
        self.cut_hosts([host], [self.pick_broker()])

    def drop_link(self, host, broker=None):
        """Either end closes it, and what was on its way there is lost."""
        if link := host.links.get(broker or self.pick_broker()):
            self.random.choice([link, link.other]).close(host.round_trip_s / 2)

    def pick_worker(self, host):
        workers = [worker for worker in host.workers if worker.events]
        return self.random.choice(workers) if workers and host.process.running else None

    def kill_worker(self, host):
        if worker := self.pick_worker(host):
            worker.events.ended(self.random.choice([-9, None]))

    def stop_worker(self, host):
        if (worker := self.pick_worker(host)) and not worker.stuck:
            worker.stuck = toys.Crash(-1, worker.progress().step, hangs=True)

    def drain(self, host):
        host.agent.draining = True
        self.much_later(setattr, host.agent, "draining", False)

    def slow_host(self, host):
        host.jitter_s = self.random.choice([0.02, 0.2, 1.0])
        self.much_later(setattr, host, "jitter_s", 0.0)

    def break_vault(self, _):
        if self.random.random() < 0.5:
            self.cluster.vault.clear()
        else:
            self.cluster.vault_is_down = True
            self.much_later(setattr, self.cluster, "vault_is_down", False)

    # The end

    def heal(self):
        """Hosts come back by themselves, if at all. Models go on misbehaving."""
        super().heal()
        if self.lost:
            self.clock.after(
                5.0, self.clients.vouch, lambda: self.clients.operate(admin.GiveUp([self.lost], True))
            )

    def wait(self, condition, describe, limit_s=PATIENCE_S):
        if not self.clock.run_until(condition, limit_s, 0.25):
            raise TimeoutError(f"not within {limit_s} s: {describe()}")

    def progress(self):
        return [(run.saved_step, run.end is None) for run in self.checker.runs.values()]

    def statuses(self):
        """Of every run there is, from a broker that is sure of that."""
        answers = []

        def answered():
            check = self.clients.check_statuses(whole_batches=True)
            answers.append(reply := self.cluster.ask(rq.GetStatus(), self.random.choice(self.staying())))
            return isinstance(reply, rq.Statuses) and not reply.stale and (check(reply) or True)

        self.wait(answered, lambda: answers[-1])
        return answers[-1].runs

    def staying(self):
        live = [name for name in self.cluster.live() if self.brokers[name].broker.state != "stopping"]
        return [name for name in live if name not in self.leaving]

    def check_progress(self):
        self.wait(lambda: not (self.clients.unanswered or self.clients.late), lambda: "every answer")
        self.statuses()
        while self.unended():
            before = self.progress()
            self.wait(
                lambda before=before: self.progress() != before,
                lambda: [
                    (s.id, s.name, s.state, s.saved_step, s.waiting_for, s.notes)
                    for s in self.statuses()
                    if s.id in self.unended()
                ],
            )

    def check_results(self):
        self.wait(lambda: all(s.saved_step is not None for s in self.statuses()), self.statuses)
        listed = {status.id for status in self.statuses()}
        require(listed == set(self.clients.kept()), "the listed runs are not those accepted and not deleted")
        require(
            self.checker.started_runs <= set(self.clients.runs), "a run that was not accepted has started"
        )
        brokers = self.cluster.ask(rq.GetBrokers(), self.random.choice(self.staying()))
        days = brokers.retention_days or (
            brokers.suspended_retention_days if self.clients.has_vouched else None
        )
        require(
            brokers.stale or days == self.clients.retention_days, "an earlier retention setting came back"
        )
        # A healed disk is tried again within a second. Until then its broker sends clients elsewhere.
        self.wait(lambda: all(n in self.brokers[n].logs.alive() for n in self.staying()), self.staying, 1.5)
        for run in self.clients.kept():
            known, rows = self.checker.runs[run], self.cluster.rows(run, self.random.choice(self.staying()))
            right = known.oracle.rows[: known.saved_step + 1] if known.oracle else []
            require(rows == right, f"the result of {run} is not lockstep's")

    def check_tidy(self):
        def left():
            hosts = [host for host in self.hosts.values() if host.process.alive]
            deleted = {log for log in self.checker.truth if log.startswith(tuple(self.clients.deleted))}
            return leftovers([self.brokers[name] for name in self.staying()], hosts, deleted)

        def brokers():
            return [
                set(self.brokers[name].broker.cluster.directory.brokers) == set(self.names) - self.leaving
                for name in self.staying()
            ]

        self.wait(lambda: not left(), left, TIDY_S)
        self.wait(
            lambda: all(brokers()), lambda: f"{self.leaving} being replaced: {brokers()}", 2 * PATIENCE_S
        )
