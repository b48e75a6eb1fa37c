"""How long suppliers have refused new runs.

A batch's runs share the count. If each waited it out in turn, a large batch would take days to fail.
"""

from convoy.scenario.model.plan import Group

ASK_AGAIN_S = 10.0  # each refusal is a line in the supplier's audit log
PATIENCE_S = 300.0
_FORGOTTEN_S = 60.0  # after the last refusal


class Refusals:
    """One broker's count, by batch and models."""

    def __init__(self) -> None:
        self._spans_s: dict[tuple[str, ...], tuple[float, float]] = {}  # the first and the last

    def is_final(self, batch: str, group: Group, now_s: float) -> bool:
        """Notes that all hosts have refused the group. True once its run should fail."""
        self._spans_s = {key: span for key, span in self._spans_s.items() if now_s - span[1] < _FORGOTTEN_S}
        key = batch, group.supplier, *sorted({unit.model for unit in group.spec.units})
        first_s, _ = self._spans_s.get(key, (now_s, now_s))
        self._spans_s[key] = first_s, now_s
        return now_s - first_s >= PATIENCE_S
