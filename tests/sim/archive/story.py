"""One seed in which batches are archived, read and deleted, while brokers and archives fail.

At every moment, each finished run is on most of its disks or whole in every archive. No answer has a wrong
row. In the end the brokers hold no log, and the archives nothing that was deleted.
"""

from contextlib import ExitStack
from random import Random
from unittest.mock import patch

from msgspec.structs import replace
from support import toys
from support.front import CUSTOMER, SUPPLIERS, batch_of

from convoy.broker.archive import files
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim import admission
from sim.archive.world import ArchivingCluster
from sim.checker import require
from sim.operations.story import PATIENCE_S, Operations


def contents(store, run):
    """The intact files of its batch, by name."""
    own = {key.split("/")[1]: data for key, data in store.objects.items() if key.startswith(batch_of([run]))}
    return {name: files.unpack(name, data)[0] for name, data in own.items() if files.is_intact(name, data)}


def number_of(run):
    return int(run.rpartition("-")[2])


def is_whole(store, run):
    found = contents(store, run)
    indexes = [each for each in found.values() if isinstance(each, files.Index)]
    return any(number_of(run) not in each.without and each.files() <= found.keys() for each in indexes)


def has_traces(store, run):
    pieces = [each for each in contents(store, run).values() if isinstance(each, dict)]
    return any(number == number_of(run) for piece in pieces for number, _ in piece)


class ArchiveOperations(Operations):
    """Its operator claims the archive only when the brokers ask, which they may do once for each cause."""

    claimed_after = (0, 0)  # so many restarts of all machines, and overrides

    def claim_causes(self):
        cluster = self.cluster
        return cluster.boot, max(cluster[name].logs.overrides for name in cluster.live())

    def claim_if_asked(self):
        troubles = [each.archive_trouble or "" for each in self.insist(rq.GetBrokers()).brokers]
        if asking := [each for each in troubles if "claim-archive" in each]:
            require(self.claim_causes() != self.claimed_after, f"a claim is asked for in vain: {asking}")
            self.insist(admin.ClaimArchive())
            self.claimed_after = self.claim_causes()
            self.cluster.run(8.0)  # for each broker to look again

    def wait_and_claim(self, condition, what):
        until_s = self.cluster.now_s + PATIENCE_S
        while not condition():
            require(self.cluster.now_s < until_s, f"not within {PATIENCE_S} s: {what}")
            self.claim_if_asked()
            self.cluster.run(1.0)

    def await_calm(self):
        def is_calm():
            return not any(each.archive_trouble for each in self.insist(rq.GetBrokers()).brokers)

        self.wait_and_claim(is_calm, "calm")


class Archiving(ArchiveOperations):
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
        acts = [self.suffer] * 3 + [self.delete_run, self.lose_files, self.empty_a_disk, self.forget_seals]
        self.acts = random.choices([*acts, self.go_back_past_deletions], k=3)
        self.acts += [self.forget_seals_unmounted] * (seed % 3 == 1)
        self.acts += [self.lose_brokers] * (seed % 3 == 0)
        self.note(f"{count} brokers, witness {witness}, {archives} archives, {self.limits}")

    def run(self):
        with ExitStack() as stack:
            for name, value in self.limits:
                stack.enter_context(patch(name, value))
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
                require(
                    all(is_whole(store, run) for store in self.cluster.stores), f"{run} was dropped early"
                )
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
        return runs

    def finish(self, runs):
        self.wait(lambda: set(self.states(runs).values()) == {"finished"}, f"{runs} finishing")
        self.finished += runs
        return runs

    def delete(self, target):
        doomed = [run for run in self.finished if target in (run, batch_of([run]))]
        self.finished = [run for run in self.finished if run not in doomed]
        self.insist(rq.Delete(target))
        self.deleted += doomed

    def trouble(self):
        """Faults of the archives and the brokers, at any stage of what they are doing."""
        cluster, random = self.cluster, self.random
        cluster.archive_delay_s = random.choice([0.01, 0.3, 3.0])
        for _ in range(random.randint(1, 3)):
            store = random.choice(cluster.stores)
            store.fault = random.choice([None, None, "down", "full", "garbling"])
            self.note(f"an archive is {store.fault}, and takes {cluster.archive_delay_s} s")
            cluster.run(random.uniform(0, 8))
            self.disturb(self.names)()
            store.fault = None
        cluster.archive_delay_s = 0.01

    # Acts

    def suffer(self):
        runs = self.finish(self.work())
        self.trouble()
        if self.random.random() < 0.4:
            self.delete(self.random.choice([batch_of(runs), runs[0]]))
            self.trouble()

    def delete_run(self):
        runs = self.finish(self.work())
        self.cluster.archive_delay_s = 0.5
        for run in self.some(runs, 1, len(runs)):
            self.cluster.run(self.random.uniform(0, 8))
            self.delete(run)
        self.trouble()

    def lose_files(self):
        """One of two archives does. It has them again once the brokers have restarted."""
        self.finish(self.work())
        self.check_sound()
        if len(self.cluster.stores) > 1:
            objects = self.random.choice(self.cluster.stores).objects
            for key in self.some(list(objects), 1, len(objects)):
                del objects[key]
            self.reboot({})

    def empty_a_disk(self):
        self.finish(self.work())
        self.check_sound()
        self.cluster[name := self.up()].kill(empty_disk=True)
        self.cluster[name].boot()

    def lose_brokers(self):
        """However many die for good, no archived run is counted as lost, or holds up their removal."""
        self.lose(self.some(self.names, 1, len(self.names) - 1))
        self.cluster.run(8.0)
        if len(self.lost) == 1:
            self.add(1)
            self.insist(admin.RemoveBroker(self.lost[0]))
        else:
            statement = self.insist(admin.Override(self.lost, True)).text
            require("and fail" not in statement, statement)
            self.add(len(self.lost))
        self.wait(lambda: set(self.directory(self.up()).brokers) == set(self.names), "their removal")
        self.finish(self.work())

    def forget_seals(self):
        self.go_back_past_a_seal()
        self.accept_loss()

    def forget_seals_unmounted(self):
        """The archives look empty during the override. What is written meanwhile may be hidden later."""
        self.go_back_past_a_seal()
        hidden = [store.objects for store in self.cluster.stores]
        for store in self.cluster.stores:
            store.objects = {}
        self.accept_loss()
        self.cluster.run(self.random.uniform(0, 30))
        for store, objects in zip(self.cluster.stores, hidden, strict=True):
            store.objects = objects | self.random.choice([{}, store.objects])
        self.cluster.run(30)

    def go_back_past_a_seal(self):
        """The directory goes back to before a seal, but one broker remembers that it dropped the logs."""
        runs = self.work()
        self.cluster.run(0.3)
        disks = self.back_up().disks
        self.finish(runs)
        self.check_sound()
        self.reboot(disks)
        self.cluster[self.up()].logs.delete(self.random.choice(runs))

    def go_back_past_deletions(self):
        """What a deletion has taken from the archive stays deleted, and the rest of its batch whole."""
        runs = self.finish(self.work())
        self.check_sound()
        disks = self.back_up().disks
        self.delete(runs[0])
        later = self.finish(self.work())
        self.check_sound()
        self.finished = self.finished[: -len(later)]
        self.reboot(disks)
        self.accept_loss()
        self.check_sound()
        require(
            all(is_whole(store, later[0]) for store in self.cluster.stores), "an unknown batch was removed"
        )

    def reboot(self, disks):
        self.cut_power(self.names)
        self.cluster.boot += 1
        for name in self.names:
            if disks:
                self.cluster[name].disk.swap(disks[name])
            self.cluster[name].boot()

    def accept_loss(self):
        self.wait(self.is_halted, "the halt")
        self.cluster.run(8.0)
        self.insist(admin.Override([], True))
        self.cluster.run(1.0)
        self.trouble()

    # Checks

    def check_sound(self):
        cluster = self.cluster

        def is_archived():
            require(not self.is_halted(), "the brokers have halted in vain")
            return all(cluster[name].broker.state == "up" and not cluster[name].runs() for name in self.names)

        def are_whole():
            return all(is_whole(store, run) for store in cluster.stores for run in self.finished)

        def is_tidy(store):
            whole = all(is_whole(store, run) for run in self.finished)
            return whole and not any(has_traces(store, run) for run in self.deleted)

        self.wait(is_archived, "brokers without logs")
        self.wait(are_whole, "archives that are whole without a claim")
        self.wait_and_claim(
            lambda: all(map(is_tidy, cluster.stores)), "archives with all that was not deleted, only"
        )
        if self.finished:
            self.wait(lambda: set(self.states(self.finished).values()) == {"finished"}, "the finished runs")
        cluster.run(1.0)
        for run in self.finished:
            rows = cluster.rows(run, self.up(), self.random.choice([1, 1 << 20]))
            require(rows == toys.lockstep(self.scenarios[run]), f"{run} has other rows")
        for run in self.deleted:
            require("deleted" in self.ask(rq.GetRows(run)).text, f"{run} was deleted, and is back")
        self.await_calm()
