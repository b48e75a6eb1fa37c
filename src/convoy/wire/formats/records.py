"""The records of a run's log. They are stored, so a field may be added but never changed or removed.

A record has a kind, a mark that never falls from one record of a kind to the next, and data.
"""

from enum import IntEnum

from msgspec import Struct

from convoy.scenario.model.definition import Original
from convoy.scenario.model.plan import Plan

RECORD_COST_BYTES = 256  # what a store takes for a record beside its data: its row and three index entries


class Kind(IntEnum):
    """Kinds below 16 belong to the log itself."""

    JOB = 16  # a Job, before all others; or a shared table's Numbers, followed only by an empty END
    # A Job with other platforms may follow, but only before EXCHANGE. The newest counts.
    EXCHANGE = 17  # the initialisation exchange, before row 0; the newest counts
    ROWS = 18  # saved rows, packed by `wire.formats.blocks`; the mark is the last row's step
    PLACES = 19  # where the groups run, and what has befallen them; the newest counts
    END = 20  # the final RunStatus, once, after all others
    EXCHANGE_PART = 21  # of a large exchange, before the EXCHANGE record that names it; marks count them
    WARNINGS = 22  # the units' counts, if they have changed, before the ROWS of that mark; the newest counts
    INPUT_SUMS = 23  # by which images are checked, after the rows that they cover; the newest counts
    DRAFT_ROWS = 24  # rows that only one copy has given. Only masters read them: see `master.drafts`
    DRAFT_WARNINGS = 25  # the steps of those rows that warned, before the rows: see `warning_count`
    ACCEPTED = 26  # a span of a coupled run, before any real unit takes it: see `master.within.span_log`
    KEPT = 27  # the states that suppliers keep of it: see `master.copies.keeps`. The newest counts
    INHERITED = 31  # empty. It follows the records that were copied from a run that lost its brokers


class Branch(Struct, frozen=True):
    """The earlier run that a run starts from, and the last row that they have in common."""

    run: str
    at: float  # seconds
    step: int


class Job(Struct, frozen=True):
    """A run as it was accepted."""

    id: str
    batch: str
    customer: str
    plan: Plan
    submitted_at: float
    priority: int = 0  # higher goes first
    scouts: bool = True
    shared: dict[str, int] = {}  # the tables whose numbers lie elsewhere: see `shared_tables`
    first_hosts: tuple[str, ...] = ()  # for each group, or for none: see `placement.dealing`
    second_hosts: tuple[str, ...] = ()  # likewise
    keeps_edition: bool = False  # its plan is of edition 0 only because it repeats a run that had one
    original: Original | None = None  # of a rerun
    bound_units: tuple[str, ...] | None = None  # that must keep their platforms; None for all
    first_platforms: dict[str, str] = {}  # of the units that have got another since
    submitted_by: str = ""  # only as its master has it
    batch_runs: int = 0  # likewise
    branch: Branch | None = None
    save_steps: tuple[int, ...] = ()  # at which suppliers keep its state
    unasked_steps: tuple[int, ...] = ()  # those of them that serve only other runs of its batch
    unheard: tuple[str, ...] = ()  # models whose builds are yet to be confirmed: see `current_builds`

    @property
    def is_one_of_many(self) -> bool:
        """Whether its batch ends when its CPU has been spent, and not with its slowest run."""
        return self.batch_runs > 1000
