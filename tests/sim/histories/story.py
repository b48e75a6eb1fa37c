"""One seed, with one rule: a finished run that nobody deleted can be read, with the same rows.

A recovery may cost a run only if none of its sources has it undamaged. The retention may take only batches
that are not kept, and a cluster on trial may take nothing. What a source knows to be deleted stays deleted.
The rule is checked before the suppliers move, so that no loss is hidden by computing a run again.
"""

from contextlib import ExitStack
from functools import partial
from itertools import count
from random import Random
from unittest.mock import patch

from msgspec.structs import replace
from support import toys
from support.archives import judge_with
from support.front import CUSTOMER, OPERATOR, RIVAL, batch_of
from support.recovery import Backup, Recovered, with_table
from support.restores import reboot

from convoy.errors import Refused
from convoy.log.model import DIRECTORY
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.status import ENDED
from convoy.wire.messages.verdicts import Judgement
from sim import admission
from sim.archive.world import ArchivingCluster
from sim.checker import require

DAY_S = 86_400
PATIENCE_S = 120


class Source(Backup):
    """With what its broker and the customers could see when it was made."""

    def __init__(self, history, broker):
        super().__init__(cluster := history.cluster, broker)
        self.finished = {run for run in history.finished if cluster[broker].logs.ended(run)}
        self.deleted = set(history.deleted)


def _get(store, folder, reads, wrong, page, key):
    is_wrong = key.startswith(f"{folder}/b") and next(reads) in wrong
    return page if is_wrong else store.objects.get(key)


class History:
    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.trace = trace
        self.limits = [
            *admission.limits(seed + admission.WAITING_FROM * (seed % 2)).items(),
            ("convoy.broker.upkeep.sealing.PIECE_BYTES", random.choice([1, 3000, 1 << 20])),
            ("secrets.token_bytes", Random(seed).randbytes),  # they reach the names of files
        ]
        self.brokers, self.archives = random.choice([3, 3, 5]), random.choice([0, 1, 2])
        self.scenarios, self.owners = {}, {}  # by run
        self.owed, self.given_up = set(), set()  # runs
        self.finished, self.archived, self.deleted = set(), set(), set()  # runs, in the present cluster
        self.reported = set()  # batches of which a recovery has said that something is lost
        self.backups = []
        acts = [self.work, self.cut_short, self.recover, self.back_up] * 2
        acts += [self.trial, self.delete_some, self.delete_some, self.expire]
        self.acts = [self.cut_short, *random.choices(acts, k=6), self.recover]
        self.acts.append([self.keep_under_way, self.hear_wrong_answers, self.lose_logs][seed // 2 % 3])

    def run(self):
        with ExitStack() as stack:
            for name, value in self.limits:
                stack.enter_context(patch(name, value))
            self.take(ArchivingCluster(self.random.getrandbits(64), self.brokers, archives=self.archives))
            for act in self.acts:
                self.note(act.__name__)
                act()
                self.cluster.run(self.random.choice([0, 3, 12]))
                self.check()
            reboot(self.cluster, list(self.cluster.machines))  # so that nothing is served from memory
            self.check()
        return self

    def note(self, text):
        if self.trace:
            print(f"{self.cluster.id} {self.cluster.now_s:7.2f} {text}")

    def take(self, cluster):
        self.cluster = cluster
        judge_with(cluster, lambda _: Judgement())

    def insist(self, request, who=OPERATOR):
        replies = []

        def is_granted():
            replies.append(self.cluster.ask(request, who=who))
            return not isinstance(replies[-1], rq.Failure)

        require(self.cluster.clock.run_until(is_granted, PATIENCE_S, 0.5), f"{request}: {replies[-1]}")
        return replies[-1]

    def look(self):
        """Notes what the customers see, and gives the states."""
        states = {}
        for who in CUSTOMER, RIVAL:
            moved = {each.id for each in self.insist(rq.GetBatches(), who).batches if each.is_archived}
            own = {status.id: status.state for status in self.insist(rq.GetStatus([]), who).runs}
            require(all(self.owners[run] == who for run in own), f"{who} sees another's runs")
            finished = {run for run, state in own.items() if state == "finished"}
            self.finished |= finished
            self.archived |= {run for run in finished if batch_of([run]) in moved}
            states |= own
        self.owed |= self.finished - self.given_up
        return states

    def wait_for_ends(self, runs):
        def have_ended():
            return {state for run, state in self.look().items() if run in runs} <= ENDED

        require(self.cluster.clock.run_until(have_ended, PATIENCE_S, 1.0), f"{runs} do not end")

    def runs_of(self, target):
        return {run for run in self.scenarios if target in (run, batch_of([run]))}

    def give_up(self, target):
        self.given_up |= self.runs_of(target)
        self.owed -= self.given_up

    def submit(self, *steps):
        random, who = self.random, self.random.choice([CUSTOMER, RIVAL])
        scenarios = [
            replace(with_table(length, x0=random.randrange(1000)), name=f"{number}")
            for number, length in enumerate(random.sample(steps, len(steps)))
        ]
        runs = [run.id for run in self.insist(self.cluster.submission(scenarios, scouts=False), who).runs]
        self.scenarios |= zip(runs, scenarios, strict=True)
        self.owners |= dict.fromkeys(runs, who)
        return runs

    def some(self, items, least, most):
        return self.random.sample(items, min(self.random.randint(least, most), len(items)))

    def short_retention(self):
        of_rows = self.archives and self.random.random() < 0.5
        return admin.SetRetention(1, 1 / DAY_S) if of_rows else admin.SetRetention(1 / DAY_S)

    def disks(self):
        self.look()
        self.cluster.run(1)  # until every replica has what was seen
        return [Source(self, name) for name in self.cluster.machines]

    # Acts

    def back_up(self):
        self.backups += self.disks()

    def work(self):
        self.wait_for_ends(self.submit(1, 20))

    def cut_short(self):
        """A backup has the batch under way, and other runs may finish in each history."""
        runs = self.submit(1, 30, 60, 150)
        self.cluster.run(self.random.uniform(0, 2))
        self.back_up()
        self.insist(rq.Cancel(self.random.choice(runs)), self.owners[runs[0]])
        self.cluster.run(self.random.uniform(2, 12))
        self.insist(rq.Cancel(batch_of(runs)), self.owners[runs[0]])

    def recover(self):
        """From some disks of any age and any earlier cluster, which may be damaged, and some archives."""
        old, random = self.cluster, self.random
        if random.random() < 0.5:
            self.submit(40, 80)
            old.run(random.uniform(0, 4))
        stores = self.some(self.disks(), 0, 2) + self.some(self.backups, 0, 3)
        archives = dict(self.some(sorted(old.archives.items()), 0 if stores else 1, 2))
        if not (stores or archives):
            stores = self.disks()[:1]
        old.run(10 * bool(archives))  # in which each gets its tombstones
        for store in self.some(stores, 0, 2):
            self.damage_store(store)
        if len(archives) == 2:
            self.damage_archive(random.choice(old.stores))
        self.note(f"from {[store.name for store in stores]} and {list(archives)}")
        held = set().union(*(store.finished for store in stores), self.archived if archives else ())
        self.deleted = set().union(*(store.deleted for store in stores), self.deleted if archives else ())
        clusters = [] if any(store.cluster == old.id for store in stores) else [old.id]
        self.take(Recovered(old, stores, archives, random.choice([3, 5]), clusters=clusters, mix=True))
        self.note(report := self.cluster.report)
        self.owed, self.finished, self.archived = held - self.given_up, set(), set()
        self.check()
        self.reported |= {name.partition("-")[0] for names in report.lost.values() for name in names}
        self.cluster.move_suppliers()
        self.wait_for_ends(self.scenarios)
        for run, state in self.look().items():
            require(state != "failed" or batch_of([run]) in self.reported, f"{run} has failed unannounced")

    def damage_store(self, store):
        logs = sorted(log for log in store.logs() if store.indexes(log))
        for log in self.some(logs, 1, 3):
            store.damage(log, self.random.choice(store.indexes(log)))
            store.finished.discard(log)
            if log == DIRECTORY:
                store.deleted = set()

    def damage_archive(self, store):
        folder = self.cluster.shelves()[0].folder
        own = sorted(
            key for key in store.objects if key.startswith(folder) and key.endswith((".zip", ".json"))
        )
        for key in self.some(own, 1, 8):
            store.objects[key] = store.objects[key][:-1] + b"?"

    def trial(self):
        """Its operator deletes all that it has, or lets the retention do so, and prunes the archives."""
        trial = Recovered(self.cluster, self.disks()[:1]).move_suppliers()
        judge_with(trial, lambda _: Judgement())
        trial.ask(self.short_retention(), who=OPERATOR)
        for run in self.some(sorted(self.scenarios), 1, 6):
            trial.ask(rq.Delete(self.random.choice([run, batch_of([run])])), who=self.owners[run])
        trial.run(20)
        trial.prune()

    def keep_under_way(self):
        """Only the archives know of the `keep`, and they lack the batch."""
        batch = batch_of(runs := self.submit(1, 5000))
        stores = self.disks()[:1]
        self.insist(rq.Keep(batch), who := self.owners[runs[0]])
        self.cluster.run(4)
        listed = Recovered(self.cluster, stores).demand(rq.GetBatches(), who=who).batches
        require(not self.archives or any(each.id == batch and each.kept for each in listed), "a keep is lost")
        self.insist(rq.Cancel(batch), who)

    def hear_wrong_answers(self):
        """For a while, every archive denies its files, or gives a gateway's page in their place."""
        self.work()
        self.cluster.run(12)
        for _ in range(4):
            reads, first, page = count(), self.random.randrange(40), self.random.choice([None, b"<html>"])
            wrong = range(first, first + self.random.choice([1, 2, 4, 12]))
            with ExitStack() as stack:
                for store in self.cluster.stores:
                    get = partial(_get, store, f"cluster-{self.cluster.id}", reads, wrong, page)
                    stack.enter_context(patch.object(store, "get", get))
                try:
                    new = Recovered(self.cluster, self.disks()[:1])
                except (OSError, Refused):
                    continue
            self.require_all_or_named(new)

    def lose_logs(self):
        self.wait_for_ends(runs := self.submit(1, 2, 3, 4))
        [store] = self.disks()[:1]
        for run in self.some(runs, 1, 2):
            store.image.heads.pop(run, None)
        self.require_all_or_named(Recovered(self.cluster, [store]))

    def require_all_or_named(self, new):
        """Of a recovery whose sources know all that the present cluster does."""
        new.run(5)
        named = {name for names in new.report.lost.values() for name in names}
        for run in sorted(self.owed):
            batch = batch_of([run])
            require(not any({run, batch} & each.tombstones() for each in new.shelves()), f"{run} is deleted")
            if named.isdisjoint([run, batch]):
                has_rows = not isinstance(new.ask(rq.GetRows(run), who=self.owners[run]), rq.Failure)
                rows = has_rows and new.rows(run, who=self.owners[run])
                require(rows == toys.lockstep(self.scenarios[run]), f"{run} is lost in silence")

    def delete_some(self):
        for run in self.some(sorted(self.owed), 1, 2):
            self.give_up(target := self.random.choice([run, run, batch_of([run])]))
            if not isinstance(self.cluster.ask(rq.Delete(target), who=self.owners[run]), rq.Failure):
                self.deleted |= self.runs_of(target)
        if self.random.random() < 0.5:
            self.cluster.prune()

    def expire(self):
        """A backup has the retention, and lacks the `keep`s that follow."""
        self.insist(admin.SetRetention(1))
        self.back_up()
        for batch, who in sorted({batch_of([run]): who for run, who in self.owners.items()}.items()):
            if self.random.random() < 0.4 or isinstance(
                self.cluster.ask(rq.Keep(batch), who=who), rq.Failure
            ):
                self.give_up(batch)
        self.insist(self.short_retention())
        self.cluster.run(self.random.uniform(5, 25))
        self.back_up()
        self.insist(admin.SetRetention(None))
        self.cluster.prune()

    # The rule

    def check(self):
        def lacking():
            return self.owed - {run for run, state in self.look().items() if state == "finished"}

        self.cluster.clock.run_until(lambda: not lacking(), 60, 1.0)
        require(not (lost := lacking()), f"finished runs are lost: {sorted(lost)}")
        require(not (back := self.deleted & self.look().keys()), f"deleted runs are back: {sorted(back)}")
        for run in sorted(self.owed):
            page = self.cluster.ask(rq.GetRows(run), who=self.owners[run])
            require(not isinstance(page, rq.Failure), f"{run} is lost: {page}")
            rows = self.cluster.rows(run, who=self.owners[run])
            require(rows == toys.lockstep(self.scenarios[run]), f"{run} has other rows")
