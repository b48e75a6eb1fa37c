"""`exact`: a damped oscillator whose two halves belong to two suppliers, with its closed-form answer.

The halves are x' = -a x + w y and y' = -a y - w x. With z = x + iy that is z' = r z, where r = -a - iw.
"""

import cmath
import math
import tomllib
from dataclasses import dataclass
from pathlib import Path

from convoy.examples.layout import Connection, Dice, Example, Scenario, Supplier, Unit


def exact(runs: int, seed: int) -> Example:
    scenarios = []
    for run in range(runs):
        dice = Dice.for_run(seed, run)
        decay, frequency = dice.between(0.1, 0.3), dice.between(0.6, 1.2)
        units = {
            "east": Unit(
                "eastwork", "linear2", {"x0": dice.between(1, 2), "decay": decay, "gain": frequency}
            ),
            "west": Unit(
                "westwork", "linear3", {"x0": dice.between(-1, 1), "decay": decay, "gain": -frequency}
            ),
        }
        connections = [Connection("west.x", "east.u"), Connection("east.x", "west.u")]
        scenarios.append(
            Scenario("exact: a damped oscillator split between two suppliers", units, connections)
        )
    return Example("exact", dict.fromkeys(("eastwork", "westwork"), Supplier(2, 20)), scenarios, steps=1000)


@dataclass(frozen=True)
class Oscillator:
    """The equations of one `exact` scenario."""

    start: complex
    rate: complex
    step_s: float

    @classmethod
    def from_scenario(cls, path: Path) -> "Oscillator":
        scenario = tomllib.loads(path.read_text(encoding="utf-8"))
        east, west = (scenario["units"][name]["parameters"] for name in ("east", "west"))
        return cls(complex(east["x0"], west["x0"]), complex(-east["decay"], -east["gain"]), scenario["step"])

    def answer(self, step: int) -> tuple[float, float]:
        """`east.x` and `west.x` at this step's time, with continuous coupling."""
        z = self.start * cmath.exp(self.rate * step * self.step_s)
        return z.real, z.imag

    def error_bound(self, step: int) -> float:
        """How far a correct run's pair may lie from `answer`, because inputs are held over each step.

        A true step multiplies z by p = exp(r h), and a coupled step by some q. A held input is off by at
        most |r| s |z| after s seconds, so |p - q| <= d = w |r| h^2 / 2. After k steps,
        |p^k - q^k| <= k d (|p| + d)^(k - 1). The last term allows for rounding.
        """
        local = abs(self.rate.imag) * abs(self.rate) * self.step_s**2 / 2
        growth = math.exp(self.rate.real * self.step_s) + local
        return abs(self.start) * (step * local * growth ** (step - 1) + 1e-13)
