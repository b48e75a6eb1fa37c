"""One seed, with one rule: a finished run that nobody deleted can be read, with the same rows.

A restore may cost a run only if it is neither finished in the backup nor archived. The retention may take
only batches that are not kept. A cluster on trial may take nothing.
"""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from msgspec.structs import replace
from support import toys
from support.front import CUSTOMER, OPERATOR, SUPPLIERS, batch_of
from support.restores import back_up, cut, reboot

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.status import ENDED
from sim import admission
from sim.archive.story import ArchiveOperations
from sim.archive.world import ArchivingCluster, FakeStore
from sim.checker import require
from sim.operations.story import DAY_S


class History(ArchiveOperations):
    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.trace = trace
        self.limits = [
            *admission.limits(seed + admission.WAITING_FROM * (seed % 2)).items(),
            ("convoy.broker.upkeep.sealing.PIECE_BYTES", random.choice([1, 3000, 1 << 20])),
            ("secrets.token_bytes", Random(seed).randbytes),  # they reach the names of files
        ]
        self.begin(ArchivingCluster(random.getrandbits(64), archives=random.choice([1, 2])))
        self.scenarios = {}  # by run
        self.owed, self.archived, self.given_up = set(), set(), set()  # runs
        self.backups = []  # each with the runs that had finished
        acts = [self.work, self.cut_short, self.restore] * 2
        acts += [self.back_up, self.trial, self.delete_some, self.expire, self.replace_an_archive]
        acts += [self.move_unnoticed, self.upgrade, self.misread]
        self.acts = [self.cut_short, *random.choices(acts, k=6)]

    def run(self):
        with ExitStack() as stack:
            for name, value in self.limits:
                stack.enter_context(patch(name, value))
            self.back_up()
            for act in self.acts:
                self.note(act.__name__)
                act()
                self.cluster.run(self.random.choice([0, 3, 12]))
                self.check()
            self.wait(lambda: all(each.is_archived for each in self.batches()), "every batch's move")
            reboot(self.cluster, self.names)  # so that nothing is served from memory
            self.check()
        return self

    def batches(self):
        return self.insist(rq.GetBatches(), "batches").batches

    def look(self):
        """Notes what a customer sees."""
        moved = {each.id for each in self.batches() if each.is_archived}
        statuses = self.insist(rq.GetStatus([]), "statuses").runs
        finished = {status.id for status in statuses if status.state == "finished"}
        self.owed |= finished - self.given_up
        self.archived |= {run for run in finished if batch_of([run]) in moved}
        return statuses

    def give_up(self, target):
        self.given_up |= {run for run in self.scenarios if target in (run, batch_of([run]))}
        self.owed -= self.given_up

    def submit(self, *steps):
        scenarios = [
            replace(toys.ring(SUPPLIERS, count, x0=self.random.randrange(1000)), name=f"{number}")
            for number, count in enumerate(self.random.sample(steps, len(steps)))
        ]
        accepted = self.insist(self.cluster.submission(scenarios, scouts=False), "a submission", CUSTOMER)
        self.scenarios |= zip(runs := [run.id for run in accepted.runs], scenarios, strict=True)
        return runs

    def claim_once_asked(self):
        """Brokers that have moved must ask."""
        self.claimed_after = None
        self.wait_and_claim(lambda: self.claimed_after, "the brokers' call for a claim")

    # Acts

    def back_up(self):
        self.look()
        self.cluster.run(0.3)
        self.backups.append((back_up(self.cluster), set(self.owed)))

    def work(self):
        runs = self.submit(1, 20)
        self.wait(lambda: set(self.states(runs).values()) == {"finished"}, f"{runs} finishing")

    def cut_short(self):
        """A backup has the batch under way, and other runs may finish in each history."""
        runs = self.submit(1, 30, 60, 150)
        self.cluster.run(self.random.uniform(0, 2))
        self.back_up()
        self.insist(rq.Cancel(self.random.choice(runs)), "a cancellation")
        self.cluster.run(self.random.uniform(2, 12))
        self.insist(rq.Cancel(batch_of(runs)), "a cancellation")

    def restore(self):
        cluster, random = self.cluster, self.random
        disks, finished = random.choice(self.backups)
        self.owed &= finished | self.archived
        away = self.some(cluster.stores, 0, 2)
        for store in away:
            store.fault = "down"
        if has_moved := random.random() < 0.3:
            cluster.place += "x"
        self.note(f"{len(away)} archives are away; moved: {has_moved}")
        cluster.restore(disks)
        cluster.accept_loss()
        for status in self.look():
            if status.state not in ENDED and random.random() < 0.5:
                self.ask(rq.Cancel(status.id))
        cluster.run(random.choice([0, 15]))
        self.look()
        for store in away:
            store.fault = None
        self.claimed_after = None
        if has_moved:
            self.claim_once_asked()
        cluster.run(10)

    def trial(self):
        """Its operator deletes all that it has, or lets the retention do so."""
        trial = self.cluster.on_trial(self.random.choice(self.backups)[0])
        trial.unix_offset_s += self.cluster.now_s
        trial.run(8)
        trial.ask(admin.SetRetention(*self.random.choice([[1 / DAY_S], [1, 1 / DAY_S]])), who=OPERATOR)
        for run in self.some(sorted(self.scenarios), 1, 6):
            trial.ask(rq.Delete(self.random.choice([run, batch_of([run])])))
        trial.run(20)

    def move_unnoticed(self):
        """No host tells the brokers that they were restored, so they need no override."""
        cluster = self.cluster
        self.wait(lambda: all(each.is_archived for each in self.batches()), "every batch's move")
        age_s = cluster.now_s + 30  # which no batch has yet
        self.insist(admin.SetRetention(age_s / DAY_S))
        disks = back_up(cluster)
        self.insist(admin.SetRetention(None))
        cluster.run(1)
        cut(cluster, cluster.hosts)
        for name in self.names:
            cluster[name].kill()
        cluster.run(0.1)  # or an envelope that is still on its way would tell them
        cluster.place += "x"
        cluster.restore(disks)
        cluster.run(before_s := self.random.choice([0, age_s + 30]))
        self.claim_once_asked()
        cluster.run(age_s + 30 - before_s)
        cut(cluster, cluster.hosts, False)
        cluster.accept_loss()

    def upgrade(self):
        """It is tried out first, while the archives have no marks."""
        for store in self.cluster.stores:
            store.objects = store.files()
        self.trial()
        self.claimed_after = None
        self.cluster.run(3)
        self.await_calm()

    def misread(self):
        """Some indexes give read errors while the brokers start."""
        cluster = self.cluster
        indexes = sorted({key for store in cluster.stores for key in store.objects if "/index-" in key})
        unreadable = {key for key in indexes if self.random.random() < 0.5}
        for store in cluster.stores:
            store.unreadable |= unreadable
        reboot(cluster, self.names)
        cluster.run(15)
        for store in cluster.stores:
            store.unreadable.clear()

    def delete_some(self):
        for run in self.some(sorted(self.owed), 0, 2):
            self.give_up(target := self.random.choice([run, run, batch_of([run])]))
            self.ask(rq.Delete(target))

    def expire(self):
        """A backup has the retention, and lacks the `keep`s that follow."""
        self.insist(admin.SetRetention(1))
        self.back_up()
        for batch in sorted({batch_of([run]) for run in self.scenarios}):
            if self.random.random() < 0.4 or isinstance(self.ask(rq.Keep(batch)), rq.Failure):
                self.give_up(batch)
        self.insist(admin.SetRetention(*self.random.choice([[1 / DAY_S], [1, 1 / DAY_S]])))
        self.cluster.run(self.random.uniform(5, 25))
        self.back_up()
        self.insist(admin.SetRetention(None))

    def replace_an_archive(self):
        """One of two dies, and is taken out once its successor has the files."""
        cluster = self.cluster
        if len(cluster.stores) == 2:
            self.await_calm()
            dead, left = self.random.sample(sorted(cluster.archives), 2)
            cluster.archives[dead].fault = "down"
            cluster.use(cluster.archives | {f"{dead}+": FakeStore()})
            reboot(cluster, self.names)
            cluster.run(25)
            cluster.use({name: cluster.archives[name] for name in (left, f"{dead}+")})
            reboot(cluster, self.names)
            cluster.run(5)

    # The rule

    def check(self):
        def lacking():
            return self.owed - {status.id for status in self.look() if status.state == "finished"}

        self.cluster.clock.run_until(lambda: not lacking(), 60, 1.0)
        require(not (lost := lacking()), f"finished runs are lost: {sorted(lost)}")
        for run in sorted(self.owed):
            require(not isinstance(page := self.ask(rq.GetRows(run)), rq.Failure), f"{run} is lost: {page}")
            require(self.cluster.rows(run) == toys.lockstep(self.scenarios[run]), f"{run} has other rows")
