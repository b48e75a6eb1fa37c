"""One seed in which batches are archived, deleted, expired and pruned, beside clones, while all of it fails.

One rule holds: a finished run that nobody deleted can be read, with the same rows unless they have expired.
At every moment it is on most of its disks or whole in every archive. No broker removes or changes a file. In
the end the brokers hold no log, and the archives, read with no directory, say what the brokers say.
"""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from msgspec.structs import replace
from support import toys
from support.archives import DAY_S, archived, has_traces, is_whole, judge_by_the_files
from support.front import CUSTOMER, SUPPLIERS, batch_of, ring

from convoy.broker.archive import contents
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim import admission
from sim.archive.world import ArchivingCluster
from sim.checker import require
from sim.operations.story import Operations


class Archiving(Operations):
    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        self.trace, self.replicas = trace, 3
        self.limits = [
            *admission.limits(seed + admission.WAITING_FROM * (seed % 2)).items(),
            ("convoy.broker.upkeep.sealing.PIECE_BYTES", random.choice([1, 3000, 1 << 20])),
            ("convoy.broker.upkeep.archivist._SAMPLE_S", 0.0),
        ]
        count, witness, archives = random.choice([3, 3, 4, 5]), random.random() < 0.7, random.choice([1, 2])
        self.begin(ArchivingCluster(random.getrandbits(64), count, 3, witness, archives=archives))
        self.scenarios, self.dropped = {}, set()  # by run; the runs that were seen to have left the disks
        self.may_expire = set()  # batches that were not kept under a retention of rows
        acts = [self.suffer] * 2 + [self.delete_runs, self.expire, self.spoil_files, self.unmount]
        self.acts = random.choices([*acts, self.empty_a_disk, self.run_a_clone, self.share_the_place], k=4)
        self.note(f"{count} brokers, witness {witness}, {archives} archives, {self.limits}")

    def run(self):
        with ExitStack() as stack:
            for name, value in self.limits:
                stack.enter_context(patch(name, value))
            judge_by_the_files(self.cluster)
            self.watch()
            for act in self.acts:
                self.note(act.__name__)
                act()
                self.check_sound()
        return self

    def watch(self):
        for run in self.finished:
            if run not in self.dropped and len(self.holders(run, self.names)) < 2:
                self.dropped.add(run)
                whole = all(is_whole(store, run) or store.hidden for store in self.cluster.stores)
                require(whole, f"{run} was dropped early")
        self.cluster.after(0.05, self.watch)

    def work(self):
        random = self.random
        scenarios = [
            replace(toys.ring(SUPPLIERS, random.choice([1, 30]), x0=random.randrange(1000)), name=f"{number}")
            for number in range(random.randint(2, 4))
        ]
        accepted = self.insist(self.cluster.submission(scenarios, scouts=False), "a submission", CUSTOMER)
        runs = [run.id for run in accepted.runs]
        self.scenarios |= zip(runs, scenarios, strict=True)
        self.wait(lambda: set(self.states(runs).values()) == {"finished"}, f"{runs} finishing")
        self.finished += runs
        return runs

    def delete(self, target):
        doomed = [run for run in self.finished if target in (run, batch_of([run]))]
        self.finished = [run for run in self.finished if run not in doomed]
        self.insist(rq.Delete(target))
        self.deleted += doomed
        for run in doomed:
            require(isinstance(self.ask(rq.GetRows(run)), rq.Failure), f"{run} is read after its deletion")

    def prune(self, may_stop=False):
        for store in self.cluster.stores:
            store.removals_left = self.random.choice([0, 1, 3, None]) if may_stop else None
        self.note(outcomes := self.cluster.prune(lambda: self.insist(admin.GetArchives())))
        return {path for each in outcomes for path in each.unknown}

    def trouble(self):
        """Faults of the archives and the brokers, and prunes that break off, at any stage of the work."""
        cluster, random = self.cluster, self.random
        cluster.archive_delay_s = random.choice([0.01, 0.3, 3.0])
        for _ in range(random.randint(1, 3)):
            store = random.choice(cluster.stores)
            store.fault = random.choice([None, None, "down", "full", "garbling"])
            self.note(f"an archive is {store.fault}, and takes {cluster.archive_delay_s} s")
            cluster.run(random.uniform(0, 8))
            self.prune(may_stop=True)
            self.disturb(self.names)()
            store.fault = None
        cluster.archive_delay_s = 0.01

    # Acts

    def suffer(self):
        runs = self.work()
        self.trouble()
        if self.random.random() < 0.5:
            self.delete(self.random.choice([batch_of(runs), runs[0]]))
            self.trouble()

    def delete_runs(self):
        runs = self.work()
        self.cluster.archive_delay_s = 0.5
        for run in self.some(runs, 1, len(runs)):
            self.cluster.run(self.random.uniform(0, 8))
            self.delete(run)
        self.trouble()

    def expire(self):
        """Rows do, but for those of one batch that is kept."""
        kept, others = batch_of(self.work()), self.work()
        self.insist(rq.Keep(kept))
        self.may_expire |= {each.id for each in self.insist(rq.GetBatches()).batches if not each.kept}
        self.insist(admin.SetRetention(1, self.random.uniform(1, 10) / DAY_S))
        self.trouble()
        self.wait(lambda: batch_of(others) in self.rowless(), "the expiry")
        self.insist(admin.SetRetention(None))

    def spoil_files(self):
        """In one of two archives. It has them again once the brokers have restarted, and have read them."""
        self.work()
        self.check_sound()
        if len(self.cluster.stores) > 1:
            objects = self.random.choice(self.cluster.stores).objects
            keys = [key for key in objects if not key.endswith("/readme.txt")]
            for key in self.some(keys, 1, len(keys)):
                del objects[key]
            for key in self.some([key for key in keys if objects.get(key)], 0, 1):
                objects[key] = objects[key][:-1] + b"?"
            self.prune()
            self.cut_power(self.names)
            for name in self.names:
                self.cluster[name].boot()
            self.cluster.clock.run_until(self.are_whole, 2000, 5.0)  # a sample finds what nobody reads

    def unmount(self):
        """An empty folder takes an archive's place for a while."""
        runs, store = self.work(), self.random.choice(self.cluster.stores)
        self.cluster.run(self.random.uniform(0, 6))
        store.hidden, store.objects = store.objects, {}
        self.delete(self.random.choice([batch_of(runs), runs[0]]))
        self.work()
        self.trouble()
        require(not store.objects, f"{list(store.objects)} were written under a missing mount")
        store.objects, store.hidden = store.hidden, None

    def empty_a_disk(self):
        self.work()
        self.check_sound()
        self.cluster[name := self.up()].kill(empty_disk=True)
        self.cluster[name].boot()

    def run_a_clone(self):
        """It has the brokers' disks and keys, and deletes a batch while they stand still."""
        batch = batch_of(self.work())
        self.cluster.run(self.random.uniform(0.5, 8))
        clone = self.cluster.clone()
        clone.run(self.random.uniform(0, 8))
        clone.demand(rq.Delete(batch))
        clone.run(10)
        for path in self.prune():  # which refuses, until its operator has done as it says
            self.cluster.remove_by_hand(path)

    def share_the_place(self):
        """Another cluster archives, deletes and prunes in the same archives."""
        self.work()
        other = ArchivingCluster(self.random.getrandbits(64), archives=0, id=f"{len(self.scenarios)}")
        other.use(self.cluster.archives, init=True, at_once=True)
        other.demand(rq.Delete(batch_of(archived(other, [ring(1)]))))
        require(all(each.deleted for each in other.prune()), "the other cluster could not prune")

    # Checks

    def rowless(self):
        return {each.id for each in self.insist(rq.GetBatches()).batches if not each.has_rows}

    def are_whole(self):
        return all(is_whole(store, run) for store in self.cluster.stores for run in self.finished)

    def check_sound(self):
        cluster = self.cluster

        def is_archived():
            require(not self.is_halted(), "the brokers have halted in vain")
            return all(cluster[name].broker.state == "up" and not cluster[name].runs() for name in self.names)

        def is_calm():
            return not any(each.archive_trouble for each in self.insist(rq.GetBrokers()).brokers)

        def have_tombstones():
            due = set(self.insist(admin.GetArchives()).tombstones)
            return all(due <= shelf.tombstones() for shelf in cluster.shelves())

        self.wait(is_archived, "brokers without logs")
        self.wait(self.are_whole, "whole archives")
        self.wait(have_tombstones, "a tombstone for each deletion")
        self.wait(is_calm, "calm")
        require(not (unknown := self.prune()), f"prune refuses in vain, for {unknown}")
        require((rowless := self.rowless()) <= self.may_expire, f"the rows of {rowless} have expired")
        self.check_answers(rowless)
        self.check_files(rowless)

    def check_answers(self, rowless):
        if self.finished:
            self.wait(lambda: set(self.states(self.finished).values()) == {"finished"}, "the finished runs")
        self.cluster.run(1.0)
        for run in self.finished:
            if batch_of([run]) in rowless:
                [judgement] = self.insist(rq.GetVerdicts({run: 1})).judgements
                require(not judgement.error, f"{run} has lost its figures: {judgement.error}")
                continue
            require(not isinstance(self.ask(rq.GetRows(run)), rq.Failure), f"{run} cannot be read")
            rows = self.cluster.rows(run, self.up(), self.random.choice([1, 1 << 20]))
            require(rows == toys.lockstep(self.scenarios[run]), f"{run} has other rows")
        for run in self.deleted:
            require("deleted" in self.ask(rq.GetRows(run)).text, f"{run} was deleted, and is back")

    def check_files(self, rowless):
        """Each archive by itself, with no broker's help."""
        require(self.are_whole(), "prune has taken a file that a run needs")
        left = {batch_of([run]) for run in self.finished}
        for store, shelf in zip(self.cluster.stores, self.cluster.shelves(), strict=True):
            for run in self.deleted:
                require(batch_of([run]) in left or not has_traces(store, run), f"{run} was not pruned")
            for batch in rowless:
                require(not any("/rows-" in key for key in store.of(batch)), f"{batch} has kept its rows")
            found = contents.read([shelf]).batches
            runs = {status.id for batch in found.values() for status in batch.statuses.values()}
            owed = {*self.finished}
            require(runs == owed, f"the files alone give {runs}, and not {owed}")
            for batch, each in found.items():
                require(
                    not each.lost and each.seal.has_rows == (batch not in rowless), f"{batch}: {each.seal}"
                )
