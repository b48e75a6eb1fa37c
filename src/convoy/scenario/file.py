"""Reading a scenario file."""

from pathlib import Path

from msgspec import Struct

from convoy.scenario import form, toml_file
from convoy.scenario.definition import Scenario as Scenario
from convoy.scenario.definition import Unit, Wire, at


class _File(Struct):
    step: float
    stop: float
    units: dict[str, Unit]
    connections: tuple[Wire, ...] = ()
    keep: tuple[str, ...] | None = None


def load(path: Path) -> list[Scenario]:
    """The file's scenarios."""
    file = toml_file.read(path, _File)
    name = path.name.removesuffix(".toml")
    scenario = Scenario(name, str(path), file.step, file.stop, file.units, file.connections, {}, file.keep)
    with at(scenario.origin):
        form.check(scenario)
    return [scenario]
