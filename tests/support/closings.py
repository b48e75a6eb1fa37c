"""A supplier's host, as far as its policy goes: the real watcher, with no FMU, disk or link."""

from pathlib import Path

from convoy.host.owner.config import HostConfig, Policy
from convoy.host.owner.statement import OwnStatement
from convoy.host.policy_watcher import PolicyWatcher


class PolicyHost:
    """It is the watcher's agent and library. It prepares only `toy`, and a customer's name is one letter."""

    other_models = ()
    is_prepared = True
    has_looked = True
    on_hold = frozenset()

    def __init__(self, name, send, customers, build="1"):
        self.name, self._send = name, send
        self.disk = {"customers": customers, "build": build, "shelf": {}, "credentials": None, "data": None}
        self.start()

    def start(self):
        self.config, self.library, self.statement, self.overruled = self._file(), self, None, set()
        self.watcher = PolicyWatcher(self)
        self.watcher._own = OwnStatement([self.disk["credentials"], self.disk["data"]])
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
        return "" if "toy" in self.overruled or self.label in self.on_hold else admitted(terms)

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
