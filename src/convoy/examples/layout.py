"""An example in memory, and the text of its fleet and scenario files."""

import json
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from random import Random
from typing import Any

import tomli_w

STEP_S = 0.01
FULL_STEPS = 180_000


@dataclass
class Unit:
    """One instance of a stand-in model."""

    supplier: str
    model: str  # a name in the catalogue
    parameters: dict[str, float] = field(default_factory=dict)


@dataclass
class Connection:
    """An output that feeds an input."""

    source: str  # UNIT.VARIABLE
    target: str
    delay_steps: int | None = None
    sample_steps: int | None = None
    period: float | None = None
    resolution: float | None = None
    convert: bool = False


@dataclass
class Scenario:
    """One run of an example."""

    comment: str  # the file's first line
    units: dict[str, Unit]
    connections: list[Connection]
    tables: list[str] = field(default_factory=list)  # of the example
    keep: list[str] = field(default_factory=list)
    label: str = ""  # it ends the file's name
    sections: dict[str, Any] = field(default_factory=dict)  # further ones, such as checks
    solver: str | None = None

    def text(self, steps: int) -> str:
        # tomli_w would put these short tables inline, which is not how the docs show a scenario.
        parts = [f"# {self.comment}\nstep = {STEP_S}\nstop = {round(steps * STEP_S, 6)}\n"]
        if self.solver:
            parts[0] += f'solver = "{self.solver}"\n'
        if self.keep:
            parts[0] += f"keep = {json.dumps(self.keep)}\n"
        parts += [f'[tables.{name}]\nfile = "../tables/{name}.csv"\n' for name in self.tables]
        for name, unit in self.units.items():
            values = ", ".join(f"{key} = {value!r}" for key, value in unit.parameters.items())
            parameters = f"parameters = {{ {values} }}\n" if values else ""
            parts.append(f'[units.{name}]\nmodel = "{unit.supplier}/{unit.model}"\n{parameters}')
        for c in self.connections:
            extras = tomli_w.dumps({k: v for k, v in vars(c).items() if v and k not in ("source", "target")})
            parts.append(f'[[connections]]\nfrom = "{c.source}"\nto = "{c.target}"\n{extras}')
        if self.sections:
            parts.append(tomli_w.dumps(self.sections))
        return "\n".join(parts)


@dataclass(frozen=True)
class Supplier:
    """An invented company's hosts and link."""

    hosts: int
    round_trip_ms: int
    cores: int = 1
    link_mbit_s: int | None = None


@dataclass
class Example:
    """A fleet and the scenarios that run on it."""

    name: str
    suppliers: dict[str, Supplier]  # those that no scenario uses are left out of the fleet
    scenarios: list[Scenario]
    steps: int
    brokers: int = 3
    outputs_a_model: int = 0  # at least
    tables: dict[str, Callable[[int], str]] = field(default_factory=dict)  # the CSV text for so many steps
    unconfined: tuple[str, ...] = ()  # the models that use files, but only in their own folders
    is_modelica: bool = False  # its models are those of modelica/, and not the catalogue's

    def models(self) -> set[tuple[str, str]]:
        """The suppliers and models that the scenarios use."""
        return {(unit.supplier, unit.model) for s in self.scenarios for unit in s.units.values()}

    def fleet_text(self) -> str:
        used = {supplier for supplier, _ in self.models()}
        suppliers: dict[str, dict[str, Any]] = {
            name: {key: value for key, value in asdict(supplier).items() if value is not None}
            | {"models": f"models/{name}", "scouts": True, "exact_state": True}
            for name, supplier in self.suppliers.items()
            if name in used
        }
        for owner, model in sorted(self.models()):
            if model in self.unconfined:
                suppliers[owner].setdefault("policy", {})[model] = {"unconfined": True}
        return tomli_w.dumps({"brokers": {"count": self.brokers}, "suppliers": suppliers})


class Dice(Random):
    """The random numbers of one run, which do not depend on how many runs there are."""

    @classmethod
    def for_run(cls, seed: int, run: int) -> "Dice":
        return cls(f"{seed}/{run}")

    def between(self, low: float, high: float) -> float:
        """A number that is short enough to read in a scenario."""
        return round(self.uniform(low, high), 3)
