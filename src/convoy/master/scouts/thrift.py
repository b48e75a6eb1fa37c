"""Whether a loop's scouts save more CPU than they use. See journal/cost-of-a-campaign.md.

A batch of thousands of runs ends when its CPU has been spent, however quick each run is. So on a host that
lacks CPU, its loops keep their scouts only while the exchanges that these spare pay for them.
"""

TOO_DEAR = "they took more CPU than they saved, in a large batch on busy machines"

_LARGE_BATCH_RUNS = 1000
_EXCHANGE_S = 0.0006  # of CPU, on a host and a broker together, for one group's plain step
_ROUND_EXCHANGES = 2.0  # what a round costs apart from its scouts' steps
_MOST_CREDIT_S = 0.3  # a first window proves little until it has been through a few times


class Thrift:
    """One loop's balance."""

    def __init__(self, batch_runs: int) -> None:
        self._applies = batch_runs > _LARGE_BATCH_RUNS
        self._credit_s = _MOST_CREDIT_S
        self._spent_s = 0.0

    @property
    def is_spent(self) -> bool:
        return self._applies and self._credit_s < 0

    def note(self, plain_rounds: float, rounds: int, scouts_cpu_s: list[float]) -> None:
        """Its steps since the last call would have taken `plain_rounds`. The others are totals so far."""
        plain_round_s = _EXCHANGE_S * len(scouts_cpu_s)
        before_s, self._spent_s = self._spent_s, sum(scouts_cpu_s) + rounds * _ROUND_EXCHANGES * plain_round_s
        gain_s = plain_rounds * plain_round_s - (self._spent_s - before_s)
        self._credit_s = min(self._credit_s + gain_s, _MOST_CREDIT_S)
