"""How many commits each broker has claimed, which shows a machine that was restored from a backup.

Such a machine has no witness, so it looks like one that has rebooted, and begins a new life. But its peers
remember that an earlier life had more commits than its disk has now. Every envelope passes on what its
sender knows of all brokers. So that outlives any one process, and restored brokers that merge from each
other cannot finish before the last of them has been told.
"""

Counts = dict[str, dict[int, int]]
"""By broker and life, the most commits that were claimed."""

_LIVES = 4  # that are kept of each broker


class Claims:
    """What one broker has heard of the others' commits, and what its own disk had at the start."""

    def __init__(self, name: str, life: int, commits: int) -> None:
        self.counts: Counts = {}  # replaced and never changed, since queued envelopes hold it
        self._name = name
        self._first_life, self._first_commits = life, commits
        self._begun: set[int] = set()  # this process's lives
        self._settled = False

    def begin(self, life: int) -> None:
        self._begun.add(life)

    def settle(self) -> None:
        """What the disk lacked at the start is known or accepted, or a witness shows it whole."""
        self._settled = True

    def show_old_disk(self, counts: Counts) -> bool:
        return not self._settled and any(
            life >= self._first_life and life not in self._begun and commits > self._first_commits
            for life, commits in counts.get(self._name, {}).items()
        )

    def learn(self, counts: Counts) -> None:
        for name, lives in counts.items():
            for life, commits in lives.items():
                self.note(name, life, commits)

    def note(self, name: str, life: int, commits: int) -> None:
        known = self.counts.get(name, {})
        if commits > known.get(life, 0) and name != self._name:
            newest = sorted((known | {life: commits}).items())[-_LIVES:]
            self.counts = self.counts | {name: dict(newest)}
