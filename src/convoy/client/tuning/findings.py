"""What `convoy tune` has measured. `--json` prints it as it is."""

import shlex
from collections.abc import Iterable, Sequence

from msgspec import Struct

from convoy.client.tuning.errors import END, Error, in_words
from convoy.scenario.model.tuning import Tuning
from convoy.text import listed

SHOWN_ERRORS = 12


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
    files: list[str] = []


def too_far(found: Iterable[Error], tolerance: float) -> list[Error]:
    """Each once, and the worst first."""
    worst: dict[tuple[str, str], Error] = {}
    for error in sorted(found, key=lambda each: -each.of(tolerance)):
        if error.of(tolerance) > 1:
            worst.setdefault((error.kind, error.name), error)
    return list(worst.values())


def except_options(excepted: Iterable[str], more: Iterable[Error] = ()) -> str:
    """For a shell. Verdicts and the time of a run's end cannot be excepted."""
    names = sorted(each.name for each in more if each.kind != "verdict" and each.name != END)
    return " ".join(f"--except {shlex.quote(name)}" for name in dict.fromkeys([*excepted, *names]))


def about_noise(unkeepable: Sequence[Error], excepted: Iterable[str]) -> str:
    moved, options = listed(map(in_words, unkeepable), SHOWN_ERRORS), except_options(excepted, unkeepable)
    advice = f" To leave that out, give {options}" * bool(except_options((), unkeepable))
    return f"a change of last bits alone moves {moved}, which no rounding can keep.{advice}"
