"""Made-up interfaces, and scenario files that use them."""

from array import array
from pathlib import Path

import pytest

from convoy.errors import Refused
from convoy.scenario.model.interface import BaseUnit, Interface, Variable
from convoy.scenario.model.plan import Feed, Plan, UnitSpec
from convoy.scenario.read.file import load
from convoy.scenario.resolve.resolver import resolve_all

KELVIN = BaseUnit((0, 0, 0, 0, 1, 0, 0, 0))
CELSIUS = BaseUnit(KELVIN.exponents, offset=273.15)
VOLT = BaseUnit((1, 2, -3, -1, 0, 0, 0, 0))
MODES = (("eco", 10), ("sport", 20))


def interface(model: str, **fields) -> Interface:
    supplier, name = model.split("/")
    return Interface(
        supplier, name, **{"sha256": "ab" * 32, "platform": "x86", "fmi_version": "3.0", **fields}
    )


CELLS = {
    "inputs": (Variable("current"),),
    "outputs": (
        Variable("voltage", unit="V", base_unit=VOLT),
        Variable("T", unit="K", base_unit=KELVIN),
        Variable("rise", unit="K", base_unit=KELVIN, relative=True),
        Variable("cell[1].soc"),
        Variable("cell[2].soc"),
        Variable("count", "Int64", unit="cells"),
        Variable("strings", shape=(2,), cells=2),
        Variable("mode", "Enumeration", items=(*MODES, ("limp", 30))),
        Variable("wear", unit="wears"),
    ),
    "parameters": (
        Variable("soc0", minimum=0, maximum=1),
        Variable("T0", unit="K", base_unit=KELVIN),
        Variable("body.mass", "Float32"),
        Variable("series", "UInt8"),
        Variable("seed", "Int64"),
        Variable("aged", "Boolean"),
        Variable("label", "String"),
        Variable("key", "Binary"),
        Variable("mode", "Enumeration", items=MODES),
        Variable("map", shape=(2, 2), cells=4),
        Variable("model", "Int32"),
    ),
}
MODELS = [
    interface("voltcell/cells", version="2.0", **CELLS),
    interface("voltcell/cells", version="1.0", sha256="cd" * 32, **CELLS),
    interface("voltcell/cells", version="1.0", sha256="ef" * 32, platform="arm", **CELLS),
    interface("voltcell/cells_lfp", sha256="12" * 32, **CELLS),
    interface("voltcell/dice", repeatable=False),
    interface(
        "driveline/inverter",
        scouts=True,
        exact_state=True,
        inputs=(
            Variable("dc_voltage", unit="volt", base_unit=VOLT),
            Variable("coolant", unit="degC", base_unit=CELSIUS),
            Variable("rise", unit="degC", base_unit=CELSIUS, relative=True),
            Variable("speed", unit="m/s"),
            Variable("demand"),
            Variable("gear", "Int8"),
            Variable("count", "Int64", unit="pieces"),
            Variable("on", "Boolean"),
            Variable("trim", "Float32"),
            Variable("state", "Int32"),
            Variable("mode", "Enumeration", items=MODES),
        ),
        outputs=(Variable("current"),),
    ),
]


def vehicle(rest: str = "", *, top: str = "step = 0.1\nstop = 1", pack: str = "") -> str:
    return (
        f'{top}\n[units.pack]\nmodel = "voltcell/cells"\n{pack}\n'
        f'[units.inverter]\nmodel = "driveline/inverter"\n{rest}'
    )


def wire(source: str, target: str, rest: str = "") -> str:
    return f'[[connections]]\nfrom = "{source}"\nto = "{target}"\n{rest}\n'


def plans(folder: Path, text: str) -> list[Plan]:
    (folder / "night.toml").write_text(text, encoding="utf-8")
    return resolve_all(load(folder / "night.toml"), MODELS)


def refusal(folder: Path, text: str) -> str:
    """The message, without the folder's path."""
    with pytest.raises(Refused) as caught:
        plans(folder, text)
    return str(caught.value).replace(f"{folder}/", "")


def unit(plan: Plan, name: str) -> UnitSpec:
    return next(each for group in plan.groups for each in group.spec.units if each.name == name)


def feed(plan: Plan, target: str) -> Feed:
    name, _, variable = target.partition(".")
    return next(each for each in unit(plan, name).feeds if each.variable == variable)


def floats(data: bytes) -> list[float]:
    return array("d", data).tolist()
