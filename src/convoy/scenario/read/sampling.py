"""`[sweep.sample]`: values that are drawn from stated distributions. See journal/sampling.md."""

import math
import warnings
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, Literal

from msgspec import Meta, Struct, structs

from convoy.errors import Refused
from convoy.scenario.model import raw_values, toml_file
from convoy.scenario.model.definition import at
from convoy.scenario.model.interface import Value
from convoy.scenario.model.parameters import require_all_or_no_units
from convoy.text import listed, printable, quoted

if TYPE_CHECKING:
    from numpy.typing import NDArray

Kind = Literal["uniform", "log-uniform", "normal", "log-normal", "triangular", "integer", "choice"]

MOST_DISTRIBUTIONS = 1_000
MOST_VALUES = 5_000_000  # of a sweep: its runs times its distributions

_KEYS: dict[Kind, tuple[str, str]] = {  # those that each needs, and those that it may have
    "uniform": ("min max", "unit"),
    "log-uniform": ("min max", "unit"),
    "normal": ("mean sd", "min max unit"),
    "log-normal": ("mean sd", "min max unit"),
    "triangular": ("min mode max", "unit"),
    "integer": ("min max", "unit"),
    "choice": ("values", "weights"),
}
_EXAMPLE = '{ distribution = "uniform", min = 0.2, max = 0.9 }'
_SOBOL_BITS = 52
_MOST_INTEGERS = 1 << 32  # so that a double's digits make them all equally likely
_LEAST_SHARE = 1e-6  # of a distribution, between its min and max


class SampleEntry(Struct, frozen=True):
    """The `[sweep.sample]` entry."""

    count: Annotated[int, Meta(ge=1)]
    seed: Annotated[int, Meta(ge=0)]
    draw: dict[str, Any]
    method: Literal["random", "latin-hypercube", "sobol"] = "random"


class Distribution(Struct, frozen=True):
    """One entry of `[sweep.sample.draw]`."""

    distribution: Kind
    min: int | float | None = None
    max: int | float | None = None
    mode: float | None = None
    mean: float | None = None
    sd: float | None = None
    unit: str | None = None
    values: list[Any] | None = None
    weights: list[float] | None = None


def distributions(draw: dict[str, Any]) -> dict[str, Distribution]:
    """By their dotted names, in the file's order."""
    found: dict[str, Distribution] = {}
    pending = list(reversed(draw.items()))
    while pending:
        name, value = pending.pop()
        if not isinstance(value, dict) or not value:
            raise Refused(f"{quoted(name)}: must be a distribution, such as {_EXAMPLE}")
        if all(isinstance(value[key], dict) for key in value.keys() & Distribution.__struct_fields__):
            pending.extend((f"{name}.{key}", item) for key, item in reversed(value.items()))
        elif name in found:
            raise Refused(f"{quoted(name)} is drawn twice")
        elif "distribution" not in value:
            raise Refused(f"{quoted(name)}: names no distribution; give each value one, such as {_EXAMPLE}")
        else:
            found[name] = toml_file.convert(value, Distribution, Path(printable(name)))
            with at(name):
                _check(found[name])
    if not found:
        raise Refused(f"is empty; add a line such as pack.soc0 = {_EXAMPLE}")
    return found


def _check(each: Distribution) -> None:
    kind, given = each.distribution, {k: v for k, v in structs.asdict(each).items() if v is not None}
    needed, optional = map(str.split, _KEYS[kind])
    if lacking := [key for key in needed if key not in given]:
        raise Refused(f"the distribution {quoted(kind)} needs {listed(lacking)}")
    if strange := [key for key in given if key not in ("distribution", *needed, *optional)]:
        raise Refused(
            f"the distribution {quoted(kind)} takes {listed([*needed, *optional])}, not {strange[0]}"
        )
    for key in given.keys() & {"min", "max", "mode", "mean", "sd"}:
        number = raw_values.sendable(key, given[key])
        is_positive = key == "sd" or kind == "log-uniform" or (kind, key) == ("log-normal", "mean")
        if not abs(number) < 1e300 or (is_positive and number <= 0):
            raise Refused(f"{key}: must be a finite number{' above 0' * is_positive}, not {number}")
    low, high = given.get("min", -math.inf), given.get("max", math.inf)
    if low >= high:
        raise Refused(f"min must be less than max, but they are {low} and {high}")
    if not low <= given.get("mode", low) <= high:
        raise Refused(f"mode must lie between min and max, not at {each.mode}")
    if kind == "integer" and not (type(low) is type(high) is int and high - low < _MOST_INTEGERS):
        raise Refused(f"min and max must be whole numbers that are less than {_MOST_INTEGERS:,} apart")
    if each.values is not None:
        weights = each.weights if each.weights is not None else [1.0] * len(each.values)
        if not raw_values.sendable("values", each.values):
            raise Refused("values: must list at least one")
        require_all_or_no_units(each.values)
        if len(weights) != len(each.values) or min(weights) < 0 or not 0 < sum(weights) < math.inf:
            raise Refused(f"weights: must be {len(each.values)} numbers of 0 or more, and not all 0")


def drawn(entry: SampleEntry, wanted: dict[str, Distribution]) -> list[list[Value]]:
    """For each distribution, its value in every case."""
    import numpy as np
    from scipy.stats import qmc  # it takes a second, which no other file or command should pay

    dice = np.random.default_rng(entry.seed)
    if entry.method == "sobol":
        with warnings.catch_warnings(action="ignore", category=UserWarning):  # of a count that is no 2 ** n
            shares = qmc.Sobol(len(wanted), bits=_SOBOL_BITS, seed=dice).random(entry.count)
    elif entry.method == "latin-hypercube":
        shares = qmc.LatinHypercube(len(wanted), seed=dice).random(entry.count)
    else:
        shares = dice.random((entry.count, len(wanted)))
    shares = shares.clip(2.0**-53, 1 - 2.0**-53)  # 0 and 1 would be infinite values
    columns = []
    for (name, each), own in zip(wanted.items(), shares.T, strict=True):
        with at(name), np.errstate(all="ignore"):
            values = _quantiles(each, own)
        columns.append([f"{value!r} {each.unit}" for value in values] if each.unit else values)
    return columns


def _quantiles(each: Distribution, shares: "NDArray[Any]") -> list[Value]:
    """The values below which these shares of the distribution lie."""
    import numpy as np
    from scipy import stats

    if each.values is not None:
        bounds = np.cumsum(each.weights or [1.0] * len(each.values))
        return [each.values[at] for at in np.searchsorted(bounds / bounds[-1], shares, "right").tolist()]
    low, high = -math.inf if each.min is None else each.min, math.inf if each.max is None else each.max
    mean, sd = each.mean or 0.0, each.sd or 0.0
    if each.distribution == "integer":
        return [low + offset for offset in (shares * (high - low + 1)).astype(np.int64).tolist()]
    low, high = float(low), float(high)
    match each.distribution:
        case "uniform":
            law = stats.uniform(low, high - low)
        case "log-uniform":
            law = stats.loguniform(low, high)
        case "triangular":
            law = stats.triang(np.divide((each.mode or 0.0) - low, high - low), low, high - low)
        case "normal":
            law = stats.norm(mean, sd)
        case _:
            variance = np.log1p(np.square(sd / mean))  # of its logarithm
            law = stats.lognorm(np.sqrt(variance), scale=mean * np.exp(-variance / 2))
    below, inside = law.cdf(low), law.cdf(high) - law.cdf(low)
    if not inside >= _LEAST_SHARE:
        raise Refused("almost none of the distribution lies between its min and max")
    values = law.ppf((below + inside * shares).clip(max=1 - 2.0**-53)).clip(low, high)
    if not np.isfinite(values).all():
        raise Refused("the distribution is so wide that its values overflow")
    return list(values.tolist())
