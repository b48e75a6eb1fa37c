"""The memory that a run takes on its master, and the credit that a broker's runs share beyond that."""

from collections import Counter
from collections.abc import Collection

from convoy.master.exact.sheet import history_steps
from convoy.scenario.model.interface import CELL_BYTES
from convoy.scenario.model.plan import Group, Plan
from convoy.scenario.semantics.initialisation import most_rounds

LEAST_CREDIT_STEPS = 16
MOST_CREDIT_BYTES = 32 << 20
_LEAST_CREDIT_BYTES = 256 << 10
_ALL_CREDIT_BYTES = 1 << 30

_RUN_BYTES = 100 << 10
_JOB_GROWTH = 8  # from an encoded job to its objects, tables aside
_WIRING_BYTES = 128  # for each cell
_HELD_CELL_BYTES = 2 * CELL_BYTES  # a buffer of rows is twice as long as what it holds
_SOLVER_BYTES, _SOLVER_PINS = 16 << 10, range(256, 4097)  # for each pin. Fewer fit in the credit.


def credit_bytes(runs: int) -> int:
    """How far each may run ahead of its saved step, on a broker with so many under way."""
    return max(min(_ALL_CREDIT_BYTES // max(runs, 1), MOST_CREDIT_BYTES), _LEAST_CREDIT_BYTES)


def step_cells(plan: Plan) -> int:
    """All that a master holds or sends for one step: outputs, tables' rows and inputs."""
    return _sheet_cells(plan) + sum(group.spec.input_cells for group in plan.groups)


def _sheet_cells(plan: Plan) -> int:
    return plan.row_cells + sum(len(table.columns) for table in plan.tables)


def footprint_bytes(plan: Plan, job_bytes: int, shared: Collection[str]) -> int:
    """An estimate, with a replay of every group. `shared` names the tables that are held once for a batch."""
    tables_bytes = sum(len(t.times_s) + len(t.values) for t in plan.tables if t.name not in shared)
    held_cells = LEAST_CREDIT_STEPS * step_cells(plan)
    held_cells += min(history_steps(plan.groups), plan.steps) * _sheet_cells(plan)
    held_cells += sum(min(history_steps([group]), plan.steps) * _replay_cells(group) for group in plan.groups)
    held_cells += most_rounds(plan) * sum(group.spec.input_cells for group in plan.groups)
    if plan.coupled:  # a span's passes and guesses, and its rows until they are saved
        held_cells += 2 * min(plan.coupled.within.span_steps, plan.steps) * step_cells(plan)
    pins = Counter(
        group.stage
        for group in plan.groups
        for source in group.sources
        if group.scouts and source.producer < len(plan.groups)
        if plan.groups[source.producer].stage == group.stage
    )
    return (
        _RUN_BYTES + _LEAST_CREDIT_BYTES + tables_bytes + _JOB_GROWTH * (job_bytes - tables_bytes)
        + _WIRING_BYTES * step_cells(plan) + _HELD_CELL_BYTES * held_cells
        + _SOLVER_BYTES * sum(count for count in pins.values() if count in _SOLVER_PINS)
    )  # fmt: skip


def _replay_cells(group: Group) -> int:
    return group.spec.output_cells + len({(source.producer, source.cell) for source in group.sources})
