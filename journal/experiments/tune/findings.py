# Runs at commit e58d9716, as src/convoy/client/tuning/findings.py.
"""What `convoy tune` has measured. `--json` prints it as it is."""

from msgspec import Struct

from convoy.client.tuning.errors import Error
from convoy.client.tuning.scatter import Excess
from convoy.scenario.model.tuning import Tuning


class Pace(Struct):
    """Of a pilot, which shared the cluster with the others."""

    run_s: float | None  # of a whole run at this pace. None if it saved no step.
    steps_per_round_trip: float | None  # None without a loop across suppliers
    cpu_s: float | None  # of a whole run's models: two computations, and the scouts


class Checked(Struct):
    """One run with a tuning, against the same run without."""

    name: str
    is_whole: bool  # both reached their ends, and every row was held against the untuned run itself
    chosen_by_s: float  # the tuning was chosen by its rows up to this time. 0 if by none.
    compared_s: float
    exact_s: float  # up to here the untuned run itself was the yardstick, and then its stand-in
    stop_s: float
    errors: list[Error]  # the largest first, for what each is allowed
    excepted: list[Error]  # of what may move further, the largest first
    noise: list[Error]  # what a change of last bits does with no tuning, the largest first
    untuned: Pace
    tuned: Pace
    failure: str | None = None  # of the tuned run


class HalfStep(Struct):
    """How far one untuned run moves if every step is halved."""

    name: str
    compared_s: float
    error: Error  # of its worst output
    tuned_error: Error | None  # of the tuning's, over the same time


class Findings(Struct):
    """If there is a `problem`, the tuning is the last that was checked, and is refused."""

    tolerance: float
    tuning: Tuning
    runs: list[Checked]
    half_step: HalfStep | None  # None if the models take no finer step
    pilots: int
    took_s: float
    problem: str | None = None
    is_confirmed: bool = False  # there is no problem, and all of `runs` are whole
    unchecked_runs: int = 0  # of the family. Nothing was measured of these.
    excesses: list[Excess] = []
    is_within_scatter: bool = False  # the only problem is what last bits alone move about as far
    files: list[str] = []
