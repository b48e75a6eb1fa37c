"""How many commits each broker has claimed, which shows a machine that was restored from a backup.

Such a machine has no witness, so it looks like one that has rebooted, and begins a new life. But its peers
remember that an earlier life had more commits than its disk had. Every envelope passes on what its sender
knows of all brokers, so restored brokers that merge from each other cannot finish before the last of them
has been told. Both sides of the comparison are in the ledger, and outlive any restart.
"""

from convoy.log.model import Counts, Ledger

_LIVES = 4  # that are kept of each broker
_OWN_LIVES = 64
_WAIT_S = 0.05  # for each broker, so that what a link carries does not grow with their number


class Claims:
    """What one broker has heard of the others' commits, and what its own disk had when it started."""

    def __init__(self, name: str, ledger: Ledger) -> None:
        self.has_news = False  # that the ledger has not been stored with
        self._name = name
        self._ledger = ledger
        self._learnt: dict[str, Counts] = {}  # the last from each peer
        self._passed_on: Counts = {}
        self._lives: dict[str, int] | None = None  # as of then
        self._pass_on_at_s = 0.0

    def to_pass_on(self, now_s: float) -> Counts:
        """A broker tells its peers itself that its present life's count grows, so that news may wait.

        Any other cannot, and nor can any once a life has ended.
        """
        ledger = self._ledger
        if ledger.lives is not self._lives or now_s >= self._pass_on_at_s:
            self._passed_on, self._lives = ledger.claims, ledger.lives
            self._pass_on_at_s = now_s + _WAIT_S * len(ledger.lives)
        return self._passed_on

    def doubt_disk(self, commits: int) -> None:
        """At a start without a witness, before the new life begins."""
        self._note_own(self._ledger.lives.get(self._name, 0), commits)

    def begin(self, life: int) -> None:
        if self._ledger.own_lives:
            self._note_own(life, None)

    def _note_own(self, life: int, commits: int | None) -> None:
        lives = self._ledger.own_lives | {life: commits}
        self._ledger.own_lives = dict(sorted(lives.items())[-_OWN_LIVES:])

    def settle(self) -> None:
        """What the disk lacked at its starts so far is known."""
        self._ledger.own_lives = {}

    def show_old_disk(self, counts: Counts) -> bool:
        """A broker claims nothing in a life that is not on its disk, so a sound disk knows them all."""
        own = self._ledger.own_lives
        return bool(own) and any(
            life >= min(own) and (had := own.get(life, 0)) is not None and commits > had
            for life, commits in counts.get(self._name, {}).items()
        )

    def learn(self, peer: str, counts: Counts) -> None:
        if counts is self._learnt.get(peer):
            return
        self._learnt[peer] = counts
        for name, lives in counts.items():
            for life, commits in lives.items():
                self.note(name, life, commits)

    def note(self, name: str, life: int, commits: int) -> None:
        counts = self._ledger.claims  # replaced and never changed, since queued envelopes hold it
        known = counts.get(name, {})
        if commits > known.get(life, 0) and name != self._name:
            newest = dict(sorted((known | {life: commits}).items())[-_LIVES:])
            self._ledger.claims = counts | {name: newest}
            self.has_news |= newest != known
            if newest != known and (life not in known or life != self._ledger.lives.get(name)):
                self._lives = None
