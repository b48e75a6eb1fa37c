"""A supplier closes, replaces and reopens, between faults of its hosts and of the brokers.

What the directory leaves open must follow from the supplier's acts alone, and no host may serve more.
"""

from itertools import count

from support.closings import PolicyHost, recorded
from support.front import OPERATOR, Cluster

from convoy.wire.messages import admin
from convoy.wire.messages.hosting import Elsewhere

CUSTOMERS = "abc"
_ROUNDS = 12
_FILES, _DATA = ("customers", "build"), ("data", "shelf")
_RESTORED = [(*_FILES, *_DATA, "credentials"), (*_FILES, *_DATA), (*_FILES, "credentials"), _DATA]


def attach(host, customers):
    """Gives a simulated host a policy, which travels over its links."""

    def send(statement):
        host.agent.statement = statement
        host.agent.offer()

    def receive(broker, message):
        if isinstance(message, Elsewhere):
            policy.watcher.hear(broker, message, host.links)
            host.agent.statement = policy.statement
        deliver(broker, message)

    policy, deliver = PolicyHost(host.name, send, customers), host.agent.receive
    host.agent.receive = receive
    host.hang_up()
    return policy


class Story:
    def __init__(self, seed, trace=False):
        self._trace = print if trace else lambda *_: None
        self.cluster = Cluster(seed, hosts=4)
        self.random, self._builds = self.cluster.random, map(str, count(2))
        self.hosts = {n: attach(h, CUSTOMERS) for n, h in self.cluster.hosts.items() if n.startswith("ash")}
        self.backups = {name: [] for name in self.hosts}
        self.closed = {name: {CUSTOMERS} for name in self.hosts}  # by host: the lists that no act has lifted
        self.ceilings = {}  # by replaced build: the most that it may be open to

    @property
    def allowed(self):
        return set(CUSTOMERS).intersection(*(each for lists in self.closed.values() for each in lists))

    def _open_builds(self):
        directory = self.cluster[self.cluster.live()[0]].broker.cluster.directory
        return [recorded(directory, build) for build in range(1, 3 * _ROUNDS + 2)]

    def run(self):
        self._settle()
        after_acts = self._open_builds()
        for _ in range(_ROUNDS):
            for name, host in self.hosts.items():
                self.backups[name].append(dict(host.disk))
            name = self.random.choice(sorted(self.hosts))
            self.cluster.hosts[name].cut = False
            self._settle()
            assert self._open_builds() == after_acts, "a fault has opened or closed a build"
            for _ in range(self.random.randint(1, 3)):
                self.random.choice([self._edit, self._edit, self._replace, self._reopen])(self.hosts[name])
                self._settle()
            after_acts = self._open_builds()
            for _ in range(self.random.randint(1, 4)):
                self._fault(self.hosts[self.random.choice(sorted(self.hosts))])
                self.cluster.run(self.random.choice([0, 0.05, 0.3]))
            self._settle()

    def _edit(self, host):
        customers = "".join(each for each in CUSTOMERS if self.random.random() < 0.75)
        if customers != host.disk["customers"]:
            self.closed[host.name] = self.closed[host.name] - {host.disk["customers"]} | {customers}
            host.edit(customers)

    def _replace(self, host):
        build = host.disk["build"]
        self.ceilings[build] = self.allowed & self.ceilings.get(build, set(CUSTOMERS))
        host.install(next(self._builds))

    def _reopen(self, host):
        own = host.disk["customers"]
        self.closed = {name: {c for c in lists if set(own) <= set(c)} for name, lists in self.closed.items()}
        self.closed[host.name].add(own)
        self.ceilings.pop(host.disk["build"], None)
        host.reopen()
        self._settle()
        assert host.serves() == host.disk["customers"]

    def _fault(self, host):
        link, kind = self.cluster.hosts[host.name], self.random.randrange(6)
        if kind == 0:
            link.cut = not link.cut
        elif kind == 1:
            host.disk |= {"data": None, "shelf": {}}
        elif kind in (2, 3):
            backup = self.random.choice(self.backups[host.name])
            host.disk |= {key: backup[key] for key in self.random.choice(_RESTORED)}
        elif kind == 4:
            down = [name for name in self.cluster.machines if name not in self.cluster.live()]
            machine = self.cluster[down[0] if down else self.random.choice(self.cluster.live())]
            machine.boot() if down else machine.kill()
            self.cluster.run(3)
        elif len(self.hosts) > 2:
            link.cut = True  # a real broker's server shuts a revoked host out, and these have none
            link.hang_up()
            self.cluster.demand(admin.Revoke("ash", host.name), who=OPERATOR)
            own = self.closed.pop(self.hosts.pop(host.name).name)
            self.closed[host.name] = own.difference(*self.closed.values())
        link.hang_up()
        host.start()
        host.store()  # as an agent does at once, with or without a broker

    def _settle(self):
        cluster = self.cluster
        linked = [host for name, host in self.hosts.items() if not cluster.hosts[name].cut]

        def is_saved():
            saved = [
                cluster[name].broker.cluster.directory.suppliers.statements.get("ash", {})
                for name in cluster.live()
            ]
            return all(
                h.name in s and s[h.name].revision == h.statement.revision for s in saved for h in linked
            )

        for _ in range(2):
            cluster.until(is_saved)
            cluster.run(0.3)
        self._trace(self.closed, {h.name: (h.disk["customers"], h.disk["build"], h.serves()) for h in linked})
        for name in cluster.live():
            directory = cluster[name].broker.cluster.directory
            made = {
                (host, "".join(terms.customers))
                for host, terms in directory.suppliers.closings["ash"].by_subject["toy"]
            }
            assert made == {(host, each) for host, lists in self.closed.items() for each in lists}
            assert all(set(recorded(directory, build)) <= most for build, most in self.ceilings.items())
        for host in linked:
            host.store()
            most = self.allowed & self.ceilings.get(host.disk["build"], self.allowed)
            assert set(host.serves()) <= most & set(host.disk["customers"])
            is_stale = not self.allowed <= set(host.disk["customers"])
            assert "toy" in host.overruled or not is_stale, "it would be sent runs that it must refuse"
