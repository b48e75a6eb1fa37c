"""One seed in which an operator removes, replaces, gives up and restores several brokers, under faults.

Each act begins on a sound cluster, and must leave one. A finished run is lost only if no disk has it.
"""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from support import toys
from support.front import CUSTOMER, OPERATOR, Cluster, batch_of, ring

from convoy.log.model import DIRECTORY
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim import admission
from sim.checker import require
from sim.disk import Image

PATIENCE_S = 90.0
LOST_S = 20.0  # in place of the five minutes after which a dead broker's logs are copied
DAY_S = 86_400
STEPS, TRICKLE_STEPS, LONG_STEPS = 3, 10, 600


class Operations:
    limits = ()

    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.trace, self.limits = trace, admission.limits(seed).items()
        self.replicas = random.choice([1, 3, 3, 3, 5])
        count, witness = max(self.replicas + random.choice([0, 0, 1, 2]), 2), random.random() < 0.7
        self.begin(Cluster(random.getrandbits(64), count, self.replicas, witness))
        acts = [
            self.remove_several, self.replace_beside_dead, self.give_up_several, self.lose_while_moving,
            self.refill_in_turn, self.restore, self.restore, self.skew_clock,
        ]  # fmt: skip
        self.acts = random.choices(acts, k=random.randint(2, 4))
        # Drawn apart, so that a seed that once failed keeps its other acts.
        self.acts += Random(f"{seed}").choice(
            [[], [], [], [self.mislay_disks], [self.expire_under_any_clocks]]
        )
        self.note(f"{count} brokers, {self.replicas} replicas, witness {witness}")

    def begin(self, cluster):
        self.cluster = cluster
        self.names = list(self.cluster.machines)  # those that are to stay
        self.finished, self.deleted = [], []  # runs, and batches
        self.unended_at_s = {}  # by batch: the last time at which it is known not to have ended
        self.lost = []  # the brokers that have last died for good
        self.trickle = []  # the runs of a batch that are admitted one after another meanwhile
        self.long_run = None  # one that goes on throughout

    def run(self):
        with patch("convoy.broker.upkeep.rereplication._LOST_S", LOST_S), ExitStack() as stack:
            for name, value in self.limits:
                stack.enter_context(patch(name, value))
            if self.random.random() < 0.3:
                [self.long_run] = self.cluster.submit([ring(LONG_STEPS)])
            if self.limits:
                self.trickle = self.cluster.submit([ring(TRICKLE_STEPS)] * 30)
            for number, act in enumerate(self.acts):
                self.random = self.cluster.streams["act", number]
                self.work()
                self.note(act.__name__)
                act()
                self.check_sound()
            self.check_long_run()
        return self

    def note(self, text):
        if self.trace:
            print(f"{self.cluster.now_s:8.3f} {text}")

    def some(self, names, least, most):
        return self.random.sample(names, self.random.randint(least, min(most, len(names))))

    def wait(self, condition, what):
        if not self.cluster.clock.run_until(condition, PATIENCE_S, 0.25):
            listing = self.ask(rq.GetBrokers())
            require(False, f"not within {PATIENCE_S} s: {what}; {listing}")

    def up(self):
        running = [name for name in self.names if self.cluster[name].process.running]
        return self.cluster.streams["asking"].choice(running)

    def ask(self, request, who=OPERATOR, at=None):
        """The broker may die before it answers."""
        reply = self.cluster.begin(request, at or self.up(), who)
        self.cluster.clock.run_until(lambda: reply.done, 20, 0.002)
        return reply.value if reply.done else rq.Failure("no answer", refused=False)

    def insist(self, request, what=None, who=OPERATOR, at=None):
        """Asks until a broker grants it."""
        replies = []

        def granted():
            replies.append(self.ask(request, who, at))
            return not isinstance(replies[-1], rq.Failure)

        require(self.cluster.clock.run_until(granted, PATIENCE_S, 0.5), f"{what or request}: {replies[-1]}")
        self.note(f"{what or request}: {getattr(replies[-1], 'text', '')}")
        return replies[-1]

    # Work

    def work(self):
        """A few runs finish, and an older batch may be deleted."""
        cluster, earlier = self.cluster, list(self.finished)
        request = cluster.submission([ring(STEPS)] * self.random.randint(1, 6), scouts=False)
        began_s = cluster.now_s
        runs = [run.id for run in self.insist(request, "a submission", CUSTOMER).runs]
        self.unended_at_s[batch_of(runs)] = began_s
        self.wait(lambda: set(self.states(runs).values()) == {"finished"}, f"{runs} finishing")
        self.finished += runs
        if earlier and self.random.random() < 0.3:
            self.delete(batch_of([self.random.choice(earlier)]))
        cluster.run(1.0)

    def delete(self, batch):
        self.insist(rq.Delete(batch))
        self.deleted.append(batch)
        self.finished = [run for run in self.finished if not run.startswith(batch)]

    def states(self, runs):
        reply = self.ask(rq.GetStatus(runs))
        require(not getattr(reply, "refused", False), f"saved runs are denied: {reply}")
        return {status.id: status.state for status in getattr(reply, "runs", [])}

    # What the disks hold

    def holders(self, run, names, kind=Kind.END):
        def holds(name):
            return any(record.kind == kind for record, _ in self.records(name, run))

        return [name for name in names if holds(name)]

    def records(self, name, log):
        return self.cluster[name].disk.platter.records.get(log, {}).values()

    def directory(self, name):
        return self.cluster[name].broker.cluster.directory

    def is_halted(self):
        return any(self.cluster[name].logs.losses for name in self.names if self.cluster[name].process.alive)

    # The operator's steps

    def add(self, count):
        new = [f"b{len(self.cluster.machines) + number + 1}" for number in range(count)]
        for name in new:
            self.insist(admin.AddBroker(name, f"{name}:443", name))
            self.cluster.start_machine(name)
        self.names += new
        return new

    def remove(self, name):
        self.names.remove(name)
        self.insist(admin.RemoveBroker(name))

    def scrap_once_removed(self, leaving, copies):
        """Each is destroyed as soon as any broker drops it, when the others must hold so many copies."""
        left = set(leaving)

        def scrap():
            for name in sorted(left):
                if any(name in self.directory(other).removed for other in self.names):
                    self.note(f"{name} is removed")
                    left.remove(name)
                    self.cluster[name].kill()
                    for run in self.finished:
                        holders = self.holders(run, [*self.names, *left])
                        require(len(holders) >= copies, f"{name} was removed with {run} on {holders} only")
            return not left

        self.wait(scrap, f"the removal of {leaving}")

    def disturb(self, names, spared=()):
        """A few passing faults, which begin within some seconds."""
        cluster = self.cluster

        def cut(name, lasts_s):
            cluster.network.cut([name], list(cluster.machines))
            cluster.after(lasts_s, cluster.network.heal)

        def pause(name, lasts_s):
            cluster[name].process.pause()
            cluster.after(lasts_s, cluster[name].process.resume)

        def crash(name, lasts_s):
            if cluster[name].process.alive:
                cluster[name].kill()
                cluster.after(lasts_s, revive, name)

        def revive(name):
            if not any(name in self.directory(other).removed for other in self.names):
                cluster[name].boot()

        def fill(name, lasts_s):
            cluster[name].disk.nearly_full = True
            cluster.after(lasts_s, setattr, cluster[name].disk, "nearly_full", False)

        until_s = cluster.now_s
        for _ in range(self.random.randint(0, 3)):
            fault, delay_s = (
                self.random.choice([cut, pause, crash, fill, fill]),
                self.random.choice([0, 1, 3]),
            )
            delay_s, lasts_s = delay_s * self.random.random(), self.random.uniform(1, 12)
            until_s = max(until_s, cluster.now_s + delay_s + lasts_s)
            victims = [name for name in self.some(names, 1, 3) if fault is fill or name not in spared]
            self.note(f"{fault.__name__} {victims} in {delay_s:.1f} s, for {lasts_s:.1f} s")
            for name in victims:
                cluster.after(delay_s, fault, name, lasts_s)
        return lambda: cluster.run(max(until_s - cluster.now_s, 0) + 0.1)

    # Acts

    def remove_several(self):
        leaving = self.some(self.names, 1, 3)
        spare = len(self.names) - self.replicas
        self.add(self.random.randint(max(len(leaving) - spare, 0), len(leaving)))
        staying = [name for name in self.names if name not in leaving]
        calm = self.disturb(self.names, spared=staying[:1])
        for name in leaving:
            self.remove(name)
        self.scrap_once_removed(leaving, self.replicas)
        calm()

    def replace_beside_dead(self):
        """Every log keeps a majority throughout, so no order of replacements may stall the cluster."""
        if self.replicas == 1:
            return
        dead = self.some(self.names, 1, self.replicas // 2)
        leaving = dead + self.some([name for name in self.names if name not in dead], 0, 1)
        self.note(f"{dead} are dead")
        for name in dead:
            self.cluster[name].kill()
        self.cluster.run(self.random.choice([0.0, 3.0]))
        for name in self.random.sample(leaving, len(leaving)):
            self.add(1)
            self.remove(name)
            self.cluster.run(self.random.choice([0.0, 3.0, 6.0]))
            self.insist(admin.SetRetention(30), "a change beside the dead")
        self.scrap_once_removed(leaving, self.replicas // 2 + 1)

    def spared_by_the_directory(self, names):
        """As many of these as the directory can lose, with whichever members any broker thinks it has."""
        alive = [name for name in self.names if self.cluster[name].process.alive]
        sets = {each for name in alive for each in self.cluster[name].logs.member_sets(DIRECTORY)}
        chosen = []
        for name in names:
            if all(2 * len({name, *chosen}.intersection(members)) < len(members) for members in sets):
                chosen.append(name)
        return chosen

    def give_up_several(self):
        """The directory keeps its majority, and runs may not. A survivor may lag."""
        cluster = self.cluster
        self.add(max(self.replicas + 2 - len(self.names), 0))
        self.check_sound()
        self.work()
        lagging = self.some(self.names, 0, 1) if self.replicas > 1 else []
        victims = self.spared_by_the_directory(self.some([n for n in self.names if n not in lagging], 2, 4))
        for name in lagging:
            self.note(f"{name} is away")
            cluster[name].kill()
            cluster.run(1.0)
            self.work()
        self.lose(victims)
        for name in lagging:
            cluster[name].boot()
        cluster.run(8.0)
        if lagging:  # it may have no witness
            self.insist(admin.Vouch())
        self.give_up()
        self.add(max(self.replicas - len(self.names), 0))

    def lose_while_moving(self):
        """Brokers that leave, stay or come die for good while logs are on their way between them."""
        leaving = self.some(self.names, 1, 3)
        for name in self.add(len(leaving)):
            self.cluster[name].disk.sync_s = self.random.choice([0.004, 0.3])
        self.check_sound()
        for name in leaving:
            self.insist(admin.RemoveBroker(name))
        self.cluster.run(self.random.uniform(0.0, 3.0))
        staying = [name for name in self.names if name not in leaving]
        self.lose(self.spared_by_the_directory(self.some([n for n in self.names if n != staying[0]], 1, 3)))
        self.cluster.run(8.0)
        for name in leaving:
            if name in self.names and name in self.directory(staying[0]).removed:
                self.cluster[name].kill()
                self.names.remove(name)
        self.give_up(at=staying[0])
        leaving = [name for name in leaving if name in self.names]
        self.names = [name for name in self.names if name not in leaving]
        self.add(max(self.replicas - len(self.names), 0))
        self.scrap_once_removed(leaving, 1)
        for name in self.names:
            self.cluster[name].disk.sync_s = 0.004

    def lose(self, victims):
        self.note(f"{victims} are lost")
        self.lost = victims
        for name in victims:
            self.cluster[name].kill()
            self.names.remove(name)

    def give_up(self, at=None):
        whole, lost = self.what_is_left()
        views = [self.directory(name) for name in (at or self.up(), *self.names)]  # a slow disk's may lag
        if names := [name for name in self.lost if not any(name in view.removed for view in views)]:
            statement = self.insist(admin.GiveUp(names, True), at=at).text
            named = "".join(line for line in statement.splitlines() if "and fail" in line)
            require(int("0" + named.partition(" ")[0]) >= len(lost), f"{lost} are lost: {statement}")
        self.disturb(self.names, spared=[at or self.names[0]])()
        if not self.cluster.witness:  # a broker that has restarted waits for the word of the lost ones
            self.cluster.run(3.0)
            self.insist(admin.Vouch(), at=at)
        self.check_losses(whole, lost)

    def refill_in_turn(self):
        """Nothing is lost, so neither this nor a power cut after it may halt the brokers."""
        if self.random.random() < 0.5:
            self.remove_several()
            self.check_sound()
        for name in self.some(self.names, 2, 3) if self.replicas > 1 else ():
            self.note(f"{name} is emptied")
            self.cluster[name].kill(empty_disk=True)
            self.cluster[name].boot()
            self.check_sound()
        self.cut_power(self.names)
        for name in self.names:
            self.cluster[name].boot()

    def restore(self):
        """Several brokers get old or empty disks, and another may be lost. The directory can spare them."""
        cluster = self.cluster
        self.add(max(self.replicas + 2 - len(self.names), 0))
        self.check_sound()
        backups = {name: cluster[name].disk.platter.copy() for name in self.names}
        if self.random.random() < 0.3:
            self.remove_several()
            self.check_sound()
        self.work()
        victims = self.spared_by_the_directory(
            self.some(self.names, min(2, len(self.names)), len(self.names))
        )
        self.lose(self.some(victims, 0, 1))
        self.cut_power(victims := [name for name in victims if name not in self.lost])
        for name in victims:
            emptied = name not in backups or self.random.random() < 0.5
            self.note(f"{name} gets {'an empty' if emptied else 'an old'} disk")
            cluster[name].disk.swap(Image() if emptied else backups[name])
            cluster[name].boot()
        cluster.run(15.0)
        # One that is the only member of its logs may not know that it had any.
        halted = [name for name in victims if cluster[name].logs.losses or self.replicas == 1]
        self.lost = self.lost + halted
        for name in halted:
            cluster[name].kill()
            self.names.remove(name)
        cluster.run(4.0)
        self.give_up()
        self.add(max(self.replicas - len(self.names), 0))

    def mislay_disks(self):
        """Most of the directory's members start without their disks, as when no volume was mounted."""
        cluster = self.cluster
        members = cluster[self.up()].logs.members(DIRECTORY)
        if len(members) == 1:
            return
        victims = self.some(list(members), len(members) // 2 + 1, len(members) - 1)
        self.cut_power(victims)
        disks = {name: cluster[name].disk.platter.copy() for name in victims}
        for name in victims:
            cluster[name].disk.swap(Image())
            cluster[name].boot()
        cluster.run(20.0)
        for request in admin.Vouch(), admin.GiveUp(victims, True), admin.SetRetention(None):
            reply = self.ask(request)
            require(
                "convoy broker recover" in getattr(reply, "text", ""), f"{request} is answered by {reply}"
            )
        self.cut_power(victims)
        for name in victims:
            cluster[name].disk.swap(disks[name])
            cluster[name].boot()
        cluster.run(10.0)

    def skew_clock(self):
        """One broker's is wrong by more than the retention, while runs end and brokers come and go."""
        if self.replicas == 1:
            return
        self.insist(admin.SetRetention(30))
        master = self.cluster[self.up()].logs.master(DIRECTORY)
        machine = self.cluster[master if master and self.random.random() < 0.7 else self.up()]
        machine.skew_s = self.random.choice([-100, 100]) * DAY_S
        self.note(f"the clock of {machine.name} is out by {machine.skew_s} s")
        self.work()
        self.cluster.run(12.0)
        self.states(self.finished)
        self.random.choice([self.work, self.remove_several, self.replace_beside_dead, self.refill_in_turn])()
        self.cluster.run(12.0)
        machine.skew_s = 0.0
        self.cluster.run(12.0)

    def expire_under_any_clocks(self):
        """Every wall clock jumps at will. Each batch goes, but only once it has been held long enough."""
        cluster, random, period_s = self.cluster, self.random, self.random.uniform(10, 40)
        self.check_long_run()
        self.long_run = None
        self.insist(admin.SetRetention(period_s / DAY_S))
        [slow] = cluster.submit([ring(random.randint(1, 200))], self.up())
        self.unended_at_s[batch_of([slow])] = cluster.now_s
        due_s = {
            batch: self.unended_at_s[batch] + period_s
            for batch in (batch_of([run]) for run in [*self.finished, slow])
        }

        def are_gone():
            if (
                batch_of([slow]) in due_s
                and self.holders(slow, self.names, Kind.JOB)
                and not self.holders(slow, self.names)
            ):
                due_s[batch_of([slow])] = cluster.now_s + period_s
            for batch in list(due_s):
                if any(self.directory(name).fate(batch) == "gone" for name in self.names):
                    early_s = due_s.pop(batch) - cluster.now_s
                    require(early_s <= 0, f"{batch} was deleted by the retention {early_s:.1f} s early")
                    self.deleted.append(batch)
            return not due_s

        for _ in range(random.randint(1, 3)):
            skew_s = random.uniform(-100, 100) * DAY_S
            for name in self.some(self.names, 1, len(self.names)):
                cluster[name].skew_s = random.choice([skew_s, skew_s, random.uniform(-100, 100) * DAY_S])
            calm = self.disturb(self.names)
            cluster.clock.run_until(are_gone, 15.0, 0.25)
            calm()
            if random.random() < 0.3:
                self.cut_power(self.names)
                due_s |= {batch: at_s + period_s for batch, at_s in due_s.items() if at_s > cluster.now_s}
                cluster.run(period_s)
                for name in self.names:
                    cluster[name].boot()
        for name in self.names:
            cluster[name].skew_s = 101 * DAY_S
        self.wait(are_gone, "the deletion of every batch")
        self.finished = []
        self.insist(admin.SetRetention(None))
        for name in self.names:
            cluster[name].skew_s = 0.0

    def cut_power(self, names):
        self.note(f"{names} lose power")
        for name in names:
            self.cluster[name].kill()
            self.cluster[name].disk.lose_power()

    # Checks

    def what_is_left(self):
        """The finished runs that some disk has whole, and those of which none has anything."""
        if self.long_run and not self.holders(self.long_run, self.names, Kind.JOB):
            self.long_run = None
        lost = [run for run in self.finished if not any(self.records(name, run) for name in self.names)]
        return [
            run for run in self.finished if any(self.cluster[n].logs.ended(run) for n in self.names)
        ], lost

    def check_losses(self, whole, lost):
        runs = list(self.finished)

        def ended():
            require(not self.is_halted(), "the brokers have halted")
            states = self.states(runs)
            directories = [self.directory(name) for name in self.names]
            gone = set().union(*(each.leaving | each.removed for each in directories))
            staying = [each for name, each in zip(self.names, directories, strict=True) if name not in gone]
            is_settled = not any(each.is_giving_up or each.lost & each.leaving for each in staying)
            return is_settled and states and set(states.values()) <= {"finished", "failed"} and states

        if runs:
            states = []
            self.wait(lambda: states.append(ended()) or states[-1], f"the end of {runs}")
            require(all(states[-1][run] == "finished" for run in whole), f"{whole} were whole: {states[-1]}")
            require(all(states[-1][run] == "failed" for run in lost), f"{lost} were lost: {states[-1]}")
            for run in runs:
                if states[-1][run] == "failed":
                    self.insist(rq.Delete(run))
                    self.finished.remove(run)

    def check_trickle(self):
        """Only an accepted loss may cost one of them, and none has two logs."""
        runs, self.trickle = self.trickle, []
        self.wait(lambda: {"finished", "failed"} >= set(self.states(runs).values() or [""]), "the trickle")
        for status in self.insist(rq.GetStatus(runs), "its status").runs:
            if status.state == "failed":
                require("as an operator accepted" in status.error, f"{status.id}: {status.error}")
                continue
            right = toys.lockstep(ring(TRICKLE_STEPS))
            require(self.cluster.rows(status.id, self.up()) == right, f"{status.id} has other rows")
            copies = (self.records(name, status.id) for name in self.names)
            ends = {record.data for copy in copies for record, _ in copy if record.kind == Kind.END}
            require(len(ends) == 1, f"{status.id} has ended twice")

    def wait_for_end(self, run):
        self.wait(lambda: self.states([run]).get(run) in ("finished", "failed"), f"the end of {run}")
        (status,) = self.insist(rq.GetStatus([run]), "its status").runs
        require(
            status.state == "finished" or "as an operator accepted" in status.error, f"{run}: {status.error}"
        )
        return status

    def check_long_run(self):
        if self.trickle:
            self.check_trickle()
        if run := self.long_run:
            while self.wait_for_end(run).state == "failed":
                successor = self.directory(self.up()).successors.get(run)
                if not successor:  # no broker that is left knew its job to be saved
                    self.long_run = None
                    return
                kept = self.cluster.rows(run, self.up())
                require(kept == toys.lockstep(ring(LONG_STEPS))[: len(kept)], f"{run} has kept other rows")
                self.long_run = run = successor
            require(self.cluster.rows(run, self.up()) == toys.lockstep(ring(LONG_STEPS)), "other rows")

    def check_sound(self):
        cluster = self.cluster

        def is_sound():
            require(not self.is_halted(), "the brokers have halted in vain")
            machines = [cluster[name] for name in self.names]
            return (
                all(machine.process.running and machine.broker.state == "up" for machine in machines)
                and all(set(self.directory(name).brokers) == set(self.names) for name in self.names)
                and all(set(machine.logs.members(DIRECTORY)) <= set(self.names) for machine in machines)
                and all(len(self.holders(run, self.names)) >= self.replicas for run in self.finished)
            )

        self.wait(is_sound, "every run on its full number of sound brokers")
        cluster.run(3.0)
        self.wait(is_sound, "staying so")
        if self.finished:
            self.wait(lambda: set(self.states(self.finished).values()) == {"finished"}, "the finished runs")
            run = self.random.choice(self.finished)
            require(cluster.rows(run, self.up()) == toys.lockstep(ring(STEPS)), f"{run} has other rows")
        for batch in self.deleted:
            reply = self.ask(rq.GetStatus([batch]))
            require(isinstance(reply, rq.Failure), f"{batch} was deleted, and is back")
