"""A supplier's hosts, as far as policy goes: the real watchers and directory, with no FMU, disk or link."""

from functools import partial
from pathlib import Path

from msgspec import msgpack

from convoy.broker.directory.catalogue import Catalogue
from convoy.broker.directory.entries import AnyEntry, Revoked
from convoy.broker.directory.state import Directory
from convoy.host.owner import heard_closings
from convoy.host.owner.config import HostConfig, Policy
from convoy.host.owner.statement import OwnStatement
from convoy.host.policy_watcher import PolicyWatcher
from convoy.wire.messages.access_policy import Terms

WIDE = Terms(("a", "b"))


class PolicyHost:
    """It is the watcher's agent and library. It prepares only `toy`, and a customer's name is one letter."""

    other_models = ()
    is_prepared = True
    has_looked = True
    cluster = "first"

    def __init__(self, name, send, customers, build="1"):
        self.name, self._send = name, send
        self.disk = {"customers": customers, "build": build, "shelf": {}, "credentials": None, "data": None}
        self.disk["heard"] = None
        self.start()

    def start(self):
        self.config, self.library, self.statement, self.overruled = self._file(), self, None, set()
        self.watcher = PolicyWatcher(self)
        self.watcher._own = OwnStatement([self.disk["credentials"], self.disk["data"]])
        self.watcher._remembered = heard_closings.at_start(self.cluster, [self.disk["heard"]])
        self._look()

    def _file(self):
        folders = dict.fromkeys(("data", "credentials", "models"), Path("/nowhere"))
        policy = Policy(customers=tuple(self.disk["customers"]))
        return HostConfig(name=self.name, supplier="ash", brokers={"b1": "b1:1"}, defaults=policy, **folders)

    def _look(self):
        self.disk["shelf"] = self.disk["shelf"] | {self.label: self.config.terms_of("toy")}
        self.watcher.offer()

    @property
    def label(self):
        return f"toy/{self.disk['build']}"

    def store(self):
        self.disk["credentials"] = self.disk["data"] = self.watcher._own.memory
        self.disk["heard"] = self.watcher._remembered

    def edit(self, customers):
        self.disk["customers"] = customers
        self.watcher._take(self._file())
        self._look()

    def install(self, build):
        self.disk["build"] = build
        self._look()

    def reopen(self):
        self.watcher.reopen([self.label])

    def serves(self):
        """The customers to whom it offers the build in its folder."""
        terms = *self.config.rules_of("toy").terms, *self.config.elsewhere.get(self.label, ())
        return "" if "toy" in self.overruled else admitted(terms)

    def held(self):
        return {"toy", *self.other_models}

    def builds(self):
        return {self.label} if self.is_prepared else set(), {
            label: each for label, each in self.disk["shelf"].items() if label != self.label
        }

    def offer(self):
        self._send(self.statement)

    def hear_files(self, labels):
        return False

    def apply_policy(self):
        pass

    def policy_changed(self, before):
        pass


def admitted(terms):
    return "".join(sorted(set.intersection(*(set(each.customers) for each in terms))))


def recorded(directory, build=None):
    """The customers to whom the directory leaves the model open, or one of its builds."""
    closings = directory.suppliers.closings["ash"]
    return admitted(closings.terms_of("toy") + closings.terms_of(f"toy/{build}"))


class Supplier:
    """Its hosts, and one broker."""

    def __init__(self, hosts=2, log=()):
        self.hosts, self.down = {}, set()
        self.restore(log)
        for number in range(1, hosts + 1):
            self.add(f"ash-{number}")

    def restore(self, log):
        self.log, self.directory = [], Directory({})
        self.catalogue = Catalogue(self.directory)
        self.open = partial(recorded, self.directory)
        self.save(*log)

    def save(self, *entries):
        for entry in entries:
            self.log.append(entry)
            self.directory.apply(len(self.log), msgpack.decode(msgpack.encode(entry), type=AnyEntry))

    def add(self, name, customers="ab", build="1"):
        self.hosts[name] = PolicyHost(name, lambda _: None, customers, build)
        self.settle()
        return self.hosts[name]

    def revoke(self, host):
        self.down.add(host)
        self.save(Revoked("ash", host.name, 1e18, "nonce", keeps_closings=True))
        self.catalogue.statements.forget(lambda _, name: name == host.name)

    def settle(self, *_acts, saves=True):
        statements = self.catalogue.statements
        for host in [each for each in self.hosts.values() if each not in self.down] * 3:
            host.watcher.hear("b1", statements.greet("ash", host.name), ["b1"])
            statements.hear("ash", host.name, host.statement)
            if saves:
                self.save(*statements.news())
            host.store()
