"""What customers are told about runs and hosts. `convoy status --json` prints these as they are."""

from typing import Literal

from msgspec import Struct

from convoy.scenario.model.within import Within
from convoy.wire.formats.records import Branch

State = Literal["queued", "running", "stalled", "finished", "failed", "cancelled"]
ENDED: frozenset[State] = frozenset({"finished", "failed", "cancelled"})
THE_ARCHIVE = "the archive"  # in `waiting_for`
# Stored end records have only this note to tell it by, so its words must stay.
UNSETTLED = "The initial values did not settle; the run went on from the last reading."
PAUSED = "has paused its batch"  # in a note, after who did


class UnitStatus(Struct):
    """Where a unit runs, and how it would recover."""

    model: str
    host: str | None = None
    recovers_by: Literal["snapshot", "replay"] | None = "replay"  # None: no master can say
    step_cost_s: float | None = None  # of its whole group
    expected_recovery_s: float | None = None
    warnings: int = 0  # these two repeat its entry in the run's `warnings`
    first_warning_step: int | None = None


class Warnings(Struct, frozen=True):
    """How often a unit has answered Warning, by which a model says that its results may be unsound."""

    steps: int  # from step 1 on, each counted once
    first_step: int  # 0 if it did so while initialising


class Recovery(Struct):
    """A unit that was rebuilt and has caught up. `from_step` is where it went on from."""

    unit: str
    from_step: int
    to_step: int
    seconds: float
    number: int = 0  # counts up through a run's recoveries and moves together
    from_image: bool = False
    is_pure: bool = False  # of such an image: nothing but its inputs had reached it by `to_step`
    stood_in: bool = False  # nothing was restored, as its second copy had come to `from_step`
    needs_audit: bool = False  # only in runs from before 0.7.0

    @property
    def is_restore(self) -> bool:
        return self.from_step > 0 and not self.stood_in


StopCause = Literal["noise", "integer", "last bits", "resolution"]
WaitCause = Literal["cpu", "link", "crowd", "delay"]


class ProofStop(Struct):
    """The output that most often keeps scouted rows from being proven."""

    signal: str
    share: float  # of the rounds
    cause: StopCause | None  # None if that is seldom, or the signal has a resolution


class LoopLimit(Struct):
    """What holds a loop back though it has scouts."""

    cause: StopCause | WaitCause
    supplier: str
    units: list[str]  # that supplier's, to which the cause applies
    wait_s: float | None  # in each answer of theirs, if the cause is a wait
    stop: ProofStop | None


class LoopStatus(Struct):
    """A feedback loop across suppliers."""

    units: list[str]
    round_trips_s: dict[str, float]  # by supplier
    steps_per_round_trip: float
    window_steps: int  # 0 while it steps without scouts
    scout_steps_per_step: float
    scout_cpu_s: float
    scout_bytes: int
    scouts_off: str | None  # why
    held_share: float = 0.0  # of its time with scouts, that in which the rest of the run held it back
    mean_window_steps: int = 0  # over that time
    failed_windows: int = 0  # in which a scout failed, hung or ran wild on its guesses
    method: Literal["newton", "plain"] = "plain"  # by which its guesses are corrected
    limit: LoopLimit | None = None
    exponents: dict[str, int] = {}  # by Float64 signal between suppliers: its size has stayed below 2 to this
    stops: dict[str, float] = {}  # the signals that most often stop the proof, by their shares of the rounds
    reused_steps: int = 0  # that were proven from an earlier run's rows
    steps_per_round: float = 0.0  # on the whole, with scouts or without. No wait for CPU is in it.


class KeptState(Struct, frozen=True):
    """A copy's state that its host has sent to its supplier's vault. That may have dropped it since."""

    step: int
    group: int
    line: int
    copy: str
    host: str
    is_pure: bool
    kept_at: float  # Unix time
    is_asked_for: bool  # by `save_at`


class RunStatus(Struct):
    """How far a run has got, and what has happened to it."""

    id: str
    name: str
    state: State
    saved_step: int | None  # None without a majority
    steps: int  # fewer once it has finished early
    master: str | None
    units: dict[str, UnitStatus]
    waiting_for: list[str] = []
    held_up: str | None = None  # what it waits for, if it is running but has lately saved nothing
    error: str | None = None
    recoveries: list[Recovery] = []
    moves: list[Recovery] = []
    loops: list[LoopStatus] = []
    notes: list[str] = []
    batch: str = ""
    priority: int = 0
    submitted_at: float | None = None  # Unix times
    started_at: float | None = None
    ended_at: float | None = None
    steps_per_s: float | None = None  # lately
    expected_steps_per_s: float | None = None  # over the rest of the run, if its hosts stay as busy
    is_starting: bool = False  # its pace says little yet
    uncrowded_steps_per_s: float | None = None  # if it waits for CPU: what it might make otherwise
    computed_step: int | None = None  # the last that every unit has taken; it may go down
    repeated_step: int | None = None  # the last that two independent copies of every unit have taken
    repeating_s: float = 0.0  # how long that is likely to go on after the last step
    # Only of a run that began before 0.7.0: later rows are not served, as they may be wrong.
    confirmed_step: int | None = None
    submitted_by: str | None = None  # these three come from the directory, and are in no run's log
    cancelled_by: str | None = None
    cancelled_at: float | None = None
    stopped_by: str | None = None  # of a finished run, the stop or the unit that ended it
    warnings: dict[str, Warnings] = {}  # of the units that have any
    paused_s: float = 0.0  # since its start: paused, or queued again for places
    on_one_host: list[str] = []  # of an ended run: units whose supplier's other hosts could not check them
    coupling: Within | None = None  # if its inputs have bands, so that it is not exact
    start_from: Branch | None = None
    kept: list[KeptState] = []

    def __post_init__(self) -> None:
        if self.computed_step is None:  # as in the end records of earlier releases
            self.computed_step = self.saved_step

    def note_warnings(self, warnings: dict[str, Warnings]) -> None:
        self.warnings = warnings
        for name in warnings.keys() & self.units.keys():
            unit, own = self.units[name], warnings[name]
            unit.warnings, unit.first_warning_step = own.steps, own.first_step

    def took_s(self, now_unix_s: float | None = None) -> float | None:
        """From its start to its end, or else to now, without its pauses."""
        until = self.ended_at or now_unix_s
        return max(until - self.started_at - self.paused_s, 0.0) if self.started_at and until else None

    @property
    def is_repeating(self) -> bool:
        """Whether it has taken all its steps, and waits only for their second computation."""
        return self.state == "running" and self.reached_step == self.steps

    @property
    def reached_step(self) -> int | None:
        """How far it has come. Where a model allows only one instance, that is far beyond `saved_step`."""
        return None if self.saved_step is None else max(self.saved_step, self.computed_step or -1)

    @property
    def is_out_of_reach(self) -> bool:
        """Whether it lacks its brokers. One that has ended with no `saved_step` was lost with their data."""
        return self.saved_step is None and self.state not in ENDED

    @property
    def awaits_archive(self) -> bool:
        """Whether it has ended, but only its archive knows how, and cannot be read now."""
        return self.is_out_of_reach and self.waiting_for == [THE_ARCHIVE]

    @property
    def pause(self) -> str | None:
        """If it waits for `resume`, the note that says so."""
        return next((note for note in self.notes if PAUSED in note), None) if self.state == "queued" else None

    @property
    def began_unsettled(self) -> bool:
        return UNSETTLED in self.notes

    @property
    def served_step(self) -> int | None:
        """The last row that a result has."""
        return self.saved_step if self.confirmed_step is None else self.confirmed_step


class HostStatus(Struct):
    """A host's link and load."""

    name: str
    supplier: str
    connected: bool
    draining: bool
    cores: float
    busy_cores: float
    units: int
    round_trip_s: float
    step_cpu_s: float  # since it started
    scout_cpu_s: float
    lag_s: float = 0.0  # how long work waits for its CPU
    late_s: float = 0.0  # what its heartbeats take beyond the round trip
    version: str = ""  # of Convoy
