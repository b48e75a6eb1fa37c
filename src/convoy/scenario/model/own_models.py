"""How a customer's own FMU is named: by its path in a scenario, and by its content in a plan.

The customer's machine hosts such a model as the supplier `PERSON@COMPANY`. No company's name can hold an `@`,
so these are never taken for real suppliers. See journal/own-models.md.
"""

import hashlib
import re
from collections.abc import Iterable, Mapping
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model import toml_file
from convoy.scenario.model.definition import End, Scenario
from convoy.text import printable, quoted

_MARK = "@"
_HASH_DIGITS = 12

NO_SCOUTS = "a customer's own model never has any"


def supplier_name(company: str, person: str) -> str:
    return f"{person}{_MARK}{company}"


def is_own(name: str) -> bool:
    """Whether a supplier, a host or a SUPPLIER/MODEL is a customer's own."""
    return _MARK in name.partition("/")[0]


def company_of(supplier: str) -> str:
    return supplier.partition(_MARK)[2]


def is_path(model: str) -> bool:
    return model.startswith(("./", "../", "/", "~/", ".\\", "..\\"))


def anchored(model: str, written_in: Path) -> str:
    """A path becomes absolute, and any other model's name stays as it is."""
    if toml_file.finder.get() and (is_path(model) or is_own(model)):
        raise Refused(
            f"{written_in}: the model {quoted(model)} is a file on a customer's machine, which has to host "
            "it; use `convoy submit --wait` there"
        )
    return str(toml_file.beside(written_in, model).absolute()) if is_path(model) else model


def files(scenarios: Iterable[Scenario]) -> dict[str, Path]:
    """The files that the scenarios name, by the text that names each. Raises Refused if one is no FMU."""
    found: dict[str, Path] = {}
    for scenario in scenarios:
        for name, unit in scenario.units.items():
            if is_path(unit.model) and unit.model not in found:
                path = found[unit.model] = Path(unit.model).expanduser()
                where = printable(f"{scenario.origin}: units.{name}: {path}")
                if path.suffix.lower() != ".fmu":
                    raise Refused(f"{where} is no FMU; name a file that ends in .fmu")
                if not path.is_file():
                    raise Refused(f"{where} is not there; a path counts from the file that has it")
    return found


def model_name(stem: str, fmu: Path) -> str:
    """Each build has a name of its own, so an edit changes no run that was accepted before it."""
    with fmu.open("rb") as file:
        sha256 = hashlib.file_digest(file, "sha256").hexdigest()
    return f"{re.sub(r'[^A-Za-z0-9_-]', '_', stem)[:64]}-{sha256[:_HASH_DIGITS]}"


def renamed(scenarios: list[Scenario], models: Mapping[str, str]) -> list[Scenario]:
    """With a SUPPLIER/MODEL in the place of each path."""

    def rename(scenario: Scenario) -> Scenario:
        own = {n: replace(u, model=models[u.model]) for n, u in scenario.units.items() if u.model in models}
        formers = (replace(each, ends=tuple(map(rename_end, each.ends))) for each in scenario.formers)
        return replace(scenario, units=scenario.units | own, formers=tuple(formers))

    def rename_end(end: End) -> End:
        return replace(end, model=models.get(end.model, end.model))

    return list(map(rename, scenarios)) if models else scenarios
