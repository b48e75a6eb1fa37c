"""Seeded drive cycles from stop to stop, with hills and patches of ice."""

import math
from collections.abc import Iterator
from itertools import islice, pairwise
from typing import NamedTuple

from convoy.examples.layout import STEP_S, Dice

_HEADINGS = "time [s],speed [km/h],speed_ahead [km/h],grade [%],grip_left [1],grip_right [1]"
_KMH = 3.6  # in a metre a second


class Route(NamedTuple):
    """A kind of road."""

    speeds_kmh: tuple[int, int]  # between which it cruises
    legs: int  # at most so many cruising speeds between two stops
    grade_percent: float  # at its steepest
    is_icy: bool = False


def cycle_text(route: Route, seed: str, steps: int) -> str:
    """A row a second. A longer cycle begins as a shorter one does."""
    columns = zip(pairwise(_speeds(route, Dice(seed))), _grips(route, Dice(f"{seed}/ice")), strict=False)
    hill_m, distance_m = Dice(f"{seed}/hills").uniform(250, 600), 0.0
    lines = [_HEADINGS]
    for second, ((speed, ahead), (left, right)) in enumerate(islice(columns, math.ceil(steps * STEP_S) + 1)):
        grade = route.grade_percent * (0.7 * math.sin(distance_m / hill_m) + 0.3 * math.sin(distance_m / 130))
        distance_m += speed
        lines.append(f"{second},{speed * _KMH:.1f},{ahead * _KMH:.1f},{grade:.2f},{left},{right}")
    return "\n".join(lines) + "\n"


def _speeds(route: Route, dice: Dice) -> Iterator[float]:
    """In metres a second, for ever."""
    speed = 0.0
    yield from [speed] * 3
    while True:
        cruising = [dice.uniform(*route.speeds_kmh) / _KMH for _ in range(dice.randint(1, route.legs))]
        for target in (*cruising, 0.0):
            mean_rate = dice.uniform(0.7, 2) if target < speed else dice.uniform(0.8, 1.6) / (1 + target / 30)
            seconds = math.ceil(abs(target - speed) / mean_rate)
            for second in range(seconds):
                yield speed + (target - speed) * math.sin(math.pi / 2 * second / seconds) ** 2
            speed = target
            yield from [speed] * (dice.randint(8, 45) if speed else dice.randint(4, 25))


def _grips(route: Route, dice: Dice) -> Iterator[tuple[float, float]]:
    """The friction on the left and on the right: dry asphalt, or a wet road with snow and ice."""
    while True:
        yield from [(0.7, 0.7) if route.is_icy else (1.0, 1.0)] * dice.randint(5, 40)
        if route.is_icy:
            ice = dice.between(0.1, 0.22)
            yield from [dice.choice([(ice, ice), (ice, ice), (0.7, ice)])] * dice.randint(10, 35)
