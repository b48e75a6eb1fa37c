"""What must hold of the log, judged only from what it tells its users and what reaches the disks."""

from collections import defaultdict
from dataclasses import dataclass, field

EVERYTHING_BYTES = 1 << 40


class Violation(AssertionError):
    """The log broke a promise."""


def require(condition, text):
    if not condition:
        raise Violation(text)


@dataclass
class Truth:
    """All that any broker has ever claimed of one log."""

    records: dict = field(default_factory=dict)  # by index; None is a record of the log's own
    saved: int = 0
    masters: dict = field(default_factory=dict)  # by epoch
    written: dict = field(default_factory=dict)  # by (epoch, index)

    @property
    def epoch(self):
        return max(self.masters, default=0)


class Checker:
    def __init__(self, disks, least_copies):
        self.truth = defaultdict(Truth)
        self.disks = disks
        self.least_copies = least_copies
        self.suspended = False

    def suspend(self):
        """While the log's promise does not hold."""
        self.suspended = True

    def resume(self):
        """From now on the brokers must agree again, though not with what they showed before."""
        self.suspended = False
        for log, truth in self.truth.items():
            self.truth[log] = Truth(written=truth.written)

    def appended(self, log, epoch, index, data):
        self.truth[log].written[epoch, index] = data

    def became_master(self, broker, log, epoch):
        if self.suspended:
            return
        truth = self.truth[log]
        require(epoch not in truth.masters, f"{log} has had two masters in epoch {epoch}")
        if epoch > truth.epoch:
            held = broker.logs.saved_index(log)
            require(
                held >= truth.saved, f"{broker.name} leads {log} with {held} of {truth.saved} saved records"
            )
        truth.masters[epoch] = broker.name

    def saved(self, broker, log, first_index) -> int:
        """Compares what a broker shows as saved with what all others have shown. Returns where to go on."""
        if self.suspended:
            return 1
        truth, index = self.truth[log], first_index
        truth.saved = max(truth.saved, broker.logs.saved_index(log))
        for record in broker.logs.read_from(log, first_index, EVERYTHING_BYTES):
            for shown in [None] * (record.index - index) + [record]:
                if index not in truth.records and shown:
                    self._newly_saved(log, shown)
                before = truth.records.setdefault(index, shown)
                require(
                    before == shown,
                    f"{broker.name} shows {shown} at {index} of {log}, but {before} was saved",
                )
                index += 1
        return index

    def confirming(self, broker, epochs):
        """Notes how things stand, and returns the check of the answer to a confirmation that begins now."""
        before = {log: (self.truth[log].epoch, self.truth[log].saved) for log in epochs}

        def check(proven):
            for log in proven:
                epoch, saved = before[log]
                require(
                    epochs[log] >= epoch,
                    f"{broker.name} was confirmed as master of {log} after epoch {epoch}",
                )
                if broker.logs.leads(log):
                    require(
                        broker.logs.saved_index(log) >= saved, f"{broker.name} would show {log} going back"
                    )

        return check

    def holds_everything(self, broker, log) -> bool:
        truth = self.truth[log]
        last = max((index for index, record in truth.records.items() if record), default=0)
        return self.saved(broker, log, 1) > last and broker.logs.saved_index(log) >= truth.saved

    def _newly_saved(self, log, record):
        key = (record.epoch, record.index)
        require(self.truth[log].written.get(key) == record.data, f"nobody appended {record} to {log}")
        copies = sum((log, *key) in disk.ever_synced for disk in self.disks)
        require(
            copies >= self.least_copies, f"{record} of {log} was called saved with {copies} synced copies"
        )
