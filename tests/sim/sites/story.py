"""One seed in which whole sites fail, while brokers are repaired, replaced, retired and put in other sites.

No master may ever choose members that break the rule. And whenever the brokers say that the cluster survives
the loss of a site, it must: results are read, submissions finish, and a run saves again within SAVES_AGAIN_S.
"""

from collections import Counter
from random import Random
from unittest.mock import patch

from msgspec import msgpack
from support import toys
from support.front import CUSTOMER, Cluster, ring

from convoy.log.model import DIRECTORY, Members, OwnKind
from convoy.log.replication import Replication
from convoy.wire.formats.records import Kind
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from sim import admission
from sim.checker import require
from sim.disk import Image
from sim.operations.story import LOST_S, STEPS, Operations

SAVES_AGAIN_S = 10.0
ENDLESS_STEPS = 100_000
SIZES = {
    3: [(1, 1, 1), (2, 2, 2), (3, 1, 1), (4, 2, 1), (2, 1, 1, 1)],
    5: [(2, 2, 1), (2, 2, 2), (4, 2, 1), (3, 1, 1, 1)],
}


class Sites(Operations):
    def __init__(self, seed, trace=False):
        self.random = random = Random(seed)
        # Its endless runs must all be let in, so it keeps the queue's real length.
        self.limits = [each for each in admission.limits(seed).items() if "QUEUE" not in each[0]]
        self.trace, self.replicas = trace, random.choice([3, 3, 5])
        sizes, witness = random.choice(SIZES[self.replicas]), random.random() < 0.7
        sites = [f"s{number}" for number, size in enumerate(sizes, 1) for _ in range(size)]
        self.has_sites = random.random() < 0.6  # as far as all the brokers know, and their logs have moved
        founding = sites if self.has_sites else ()
        self.begin(Cluster(random.getrandbits(64), len(sites), self.replicas, witness, sites=founding))
        self.site_of = dict(zip(self.names, sites, strict=True))
        acts = [self.lose_site] * 3 + [self.lose_broker, self.replace_broker, self.retire_site, self.regroup]
        self.acts = [self.tell_sites] * (not self.has_sites) + random.choices(acts, k=2)
        self.note(f"{self.site_of}, {self.replicas} replicas, witness {witness}")

    def run(self):
        append = Replication.append

        def watched(replication, replica, kind, mark, data):
            if kind == OwnKind.MEMBERS and self.has_sites:
                self.check_rule(replica.log, msgpack.decode(data, type=Members).now)
            return append(replication, replica, kind, mark, data)

        with patch.object(Replication, "append", watched):
            return super().run()

    def brokers_of(self, site):
        return [name for name in self.names if self.site_of[name] == site]

    def sites(self):
        return sorted({self.site_of[name] for name in self.names})

    def survives(self):
        return getattr(self.ask(rq.GetBrokers(survival=True)), "survives", None)

    def add_to(self, site):
        name = f"b{len(self.cluster.machines) + 1}"
        self.site_of[name] = site
        self.insist(admin.AddBroker(name, f"{name}:443", name, site=site))
        self.cluster.start_machine(name)
        self.names.append(name)

    # Acts

    def lose_site(self):
        """Any that the brokers say they can do without, though logs may be moving."""
        cluster = self.cluster
        request = cluster.submission([ring(ENDLESS_STEPS)] * 2, scouts=False)
        batch = self.insist(request, "runs for the peak", CUSTOMER)
        said = self.survives()
        if spare := [site for site in self.sites() if said and said.sites.get(site)]:
            self.do_without(self.random.choice(spare), [run.id for run in batch.runs], batch.batch)
        else:
            self.insist(rq.Cancel(batch.batch))

    def do_without(self, site, runs, batch):
        cluster, everyone = self.cluster, self.names
        gone = [name for name in cluster.live() if self.site_of[name] == site]
        self.names = [name for name in everyone if name not in gone]
        fault = self.random.choice(["dies", "loses power", "burns down", "pauses", "is an island"])
        self.note(f"{site} {fault}: {gone}")
        if fault == "is an island":
            cluster.network.cut(gone, [name for name in cluster.machines if name not in gone])
        for machine in [cluster[name] for name in gone if fault != "is an island"]:
            machine.process.pause() if fault == "pauses" else machine.kill()
            if fault in ("loses power", "burns down"):
                machine.disk.lose_power()
            if fault == "burns down":
                machine.disk.swap(Image())
        self.check_saving(runs)
        self.insist(rq.Cancel(batch))
        for wait_s in self.random.choice([[0], [0, LOST_S + 5]]):
            cluster.run(wait_s)
            self.work()
            for run in self.finished:
                require(cluster.rows(run, self.up()) == toys.lockstep(ring(STEPS)), f"{run} has other rows")
        cluster.network.heal()
        for name in gone:
            cluster[name].process.resume() if cluster[name].process.alive else cluster[name].boot()
        self.names = everyone

    def lose_broker(self):
        """For long enough that its logs are repaired."""
        name = self.up()
        self.note(f"{name} is away")
        self.cluster[name].kill()
        self.cluster.run(LOST_S + 5)
        self.work()
        self.cluster[name].boot()

    def replace_broker(self):
        old = self.up()
        self.add_to(self.site_of[old])
        self.check_sound()
        self.remove(old)
        self.cluster.run(self.random.uniform(0, 1.5))
        self.lose_site()
        self.scrap_once_removed([old], self.replicas // 2 + 1)

    def retire_site(self):
        """One is lost for good, and a new one takes its place, before or after it is retired."""
        site, new = self.random.choice(self.sites()), f"s{len(self.cluster.machines) + 1}"
        gone = self.brokers_of(site)
        for name in gone:
            self.cluster[name].kill()
        self.cluster.run(self.random.choice([3.0, LOST_S + 5]))
        self.work()
        self.has_sites = False
        self.names = [name for name in self.names if name not in gone]
        while len(self.names) < self.replicas or min(map(len, map(self.brokers_of, self.sites()))) < 2:
            self.add_to(min(self.sites(), key=lambda each: len(self.brokers_of(each))))
        steps = [lambda: self.add_to(new), lambda: self.insist(admin.RetireSite(site))]
        for step in self.random.sample(steps, 2):
            step()
            self.cluster.run(self.random.choice([0.0, 8.0]))
        self.scrap_once_removed(gone, self.replicas // 2 + 1)
        self.await_moves()

    def regroup(self):
        sites = [self.site_of[name] for name in self.names]
        self.has_sites = False
        self.site_of |= zip(self.names, self.random.sample(sites, len(sites)), strict=True)
        self.tell_sites()

    def tell_sites(self):
        self.insist(admin.SetSites({name: self.site_of[name] for name in self.names}))
        if self.random.random() < 0.5:
            self.disturb(self.names, spared=self.names[:1])()
        else:
            self.cluster.run(self.random.uniform(0, 2.5))
            self.lose_site()
        self.await_moves()

    def await_moves(self):
        def have_moved():
            said = self.survives()
            return said and not said.logs_to_move and not said.not_up

        self.wait(have_moved, "the logs' moves")
        self.has_sites = True
        for log in [DIRECTORY, *self.finished]:
            records = [record for name in self.names for record, _ in self.records(name, log)]
            last = max((r for r in records if r.kind == OwnKind.MEMBERS), key=lambda r: (r.epoch, r.index))
            for members in msgpack.decode(last.data, type=Members).sets:
                self.check_rule(log, members)

    # Checks

    def check_rule(self, log, members):
        [(site, count)] = Counter(self.site_of[name] for name in members).most_common(1)
        require(len(members) == self.replicas, f"{log} has only {members}")
        require(2 * count < len(members), f"{site} has a majority of {log}: {members}")

    def check_saving(self, runs):
        def saved_steps():
            return [max(self.cluster[n].logs.last_mark(run, Kind.ROWS) for n in self.names) for run in runs]

        self.cluster.run(0.2)  # for what was on its way
        before = saved_steps()
        went_on = self.cluster.clock.run_until(
            lambda: all(map(int.__gt__, saved_steps(), before)), SAVES_AGAIN_S - 0.2, 0.1
        )
        require(went_on, f"{runs} do not save again within {SAVES_AGAIN_S} s")

    def check_sound(self):
        super().check_sound()
        every_site = dict.fromkeys(self.sites(), True)
        self.wait(lambda: (said := self.survives()) and said.sites == every_site, "surviving every site")
