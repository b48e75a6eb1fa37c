"""The room that a run's log is given on each of its brokers' disks. See journal/room-on-disks.md.

It holds all that a run stores if nothing is taken back and its steps are quick, with no help from packing.
A run that needs more takes it only from room that is promised to no other: see `broker.runs.disk_budget`.
"""

from convoy.master.saver import record_steps
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.initialisation import most_rounds
from convoy.wire.formats.records import RECORD_COST_BYTES

ROW_COPIES = 2  # any row may be stored as a draft first
_BANDED_BYTES = 2  # an input with a band is rounded, and so packs well. See journal/within.md
_EARLY_SAVES = 16  # of rows that do not fill a record
_PLACES_RECORDS = 10
_OTHER_RECORDS = 8  # its job, exchange and end, and the log's own
# Of a record about the whole run, such as its places or its end...
_OUTLINE_BYTES, _OUTLINE_GROUP_BYTES, _OUTLINE_UNIT_BYTES = 600, 300, 200
# ...and of those for one save: the drafts, the rows, the warnings of each, the input sums, and a span.
_SAVE_RECORDS, _SAVE_GROUP_BYTES, _SAVE_UNIT_BYTES = 6, 40, 100


def result_bytes(plan: Plan) -> int:
    """Its saved rows."""
    row_bytes = (plan.row_cells - plan.banded_cells) * CELL_BYTES + plan.banded_cells * _BANDED_BYTES
    return (plan.steps + 1) * row_bytes


def log_bytes(plan: Plan) -> int:
    """All but its job."""
    rows, groups, units = plan.steps + 1, len(plan.groups), len(plan.units)
    stepping = ROW_COPIES * result_bytes(plan) + rows * units // 8  # a bit for each warning of a draft
    saves = min(rows, _EARLY_SAVES + rows // record_steps(plan))
    save_bytes = _SAVE_RECORDS * RECORD_COST_BYTES + groups * _SAVE_GROUP_BYTES + units * _SAVE_UNIT_BYTES
    if plan.coupled:
        stepping += rows * (len(plan.coupled.signals) * CELL_BYTES + plan.banded_cells * _BANDED_BYTES)
    exchanged_cells = most_rounds(plan) * sum(group.spec.input_cells for group in plan.groups)
    outline_bytes = _OUTLINE_BYTES + groups * _OUTLINE_GROUP_BYTES
    return (
        stepping + saves * save_bytes + (exchanged_cells + plan.row_cells) * CELL_BYTES
        + (_PLACES_RECORDS + 1) * outline_bytes + units * _OUTLINE_UNIT_BYTES
        + (_PLACES_RECORDS + _OTHER_RECORDS) * RECORD_COST_BYTES
    )  # fmt: skip
