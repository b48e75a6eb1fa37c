"""The runs that a batch's scenarios start from, as its resolver gets them, and what it demands of them."""

from functools import lru_cache

from msgspec import Struct, msgpack

from convoy.errors import Refused
from convoy.scenario.model import validation
from convoy.scenario.model.definition import StartFrom, at
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve.agreement import agreement
from convoy.wire.formats.records import Branch, Job
from convoy.wire.formats.shared_tables import Numbers, with_numbers

MOST_PARENTS = 1000
_DECODED = 16


class Parent(Struct):
    """An earlier run of the same customer."""

    run: str
    job: bytes
    last_step: int | None  # of its rows, if it has ended
    told_stop: list[str]  # the units that did not start without the stop time


class Parents(Struct):
    """All those of one batch."""

    by_name: dict[str, Parent | str] = {}  # as scenarios name them. A text says why there is none
    tables: dict[str, dict[int, Numbers]] = {}  # that they share, by batch and number


class Brancher:
    """Resolves `start_from`. Its methods raise Refused."""

    def __init__(self, parents: Parents) -> None:
        self._parents = parents
        self.plan = lru_cache(_DECODED)(self._plan)

    def _parent(self, name: str) -> Parent:
        if isinstance(parent := self._parents.by_name[name], str):
            raise Refused(f"start_from: {parent}")
        return parent

    def _plan(self, name: str) -> Plan:
        job = msgpack.decode(self._parent(name).job, type=Job)
        shared = {table: self._parents.tables[job.batch][number] for table, number in job.shared.items()}
        return with_numbers(job, shared).plan

    def branch(self, wanted: StartFrom, plan: Plan) -> Branch:
        parent, old = self._parent(wanted.run), self.plan(wanted.run)
        with at("start_from"):
            step = validation.whole_steps("at", wanted.at, plan.step_s)
            last_step = old.steps if parent.last_step is None else parent.last_step
            agreed = agreement(old, plan, parent.told_stop)
            if agreed.difference and agreed.step < step:
                advice = f"; start at {agreed.step * plan.step_s:.12g} s or earlier" * (agreed.step > 0)
                said = f"it does not agree with {parent.run} up to {wanted.at:.12g} s"
                raise Refused(f"{said}: {agreed.difference}{advice}")
            if last_step < step:
                rows = f"only up to {last_step * old.step_s:.12g} s" if last_step > 0 else "of no step"
                raise Refused(f"at: {parent.run} has rows {rows}")
        return Branch(parent.run, wanted.at, step)
