"""Unpacks an FMU and describes it. No model code runs here."""

import hashlib
import math
import shutil
from pathlib import Path
from typing import Any
from xml.etree import ElementTree

from convoy.errors import Refused
from convoy.fmi import archive, binary, variables
from convoy.fmi.model import Model
from convoy.scenario.interface import Variable

_ROLES = {"input": "input", "output": "output", "parameter": "parameter", "structuralParameter": "parameter"}


def unpack(fmu: Path, folder: Path, text_bytes: int = 256) -> Model:
    """Unpacks into `folder`, which must be absent or empty, and is left so if the FMU is refused.

    Each String or Binary value gets room for `text_bytes` in a row.
    """
    folder = folder.absolute()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise Refused(f"{folder}: cannot unpack {fmu.name} here, as the folder is not empty")
    try:
        with fmu.open("rb") as file:
            sha256 = hashlib.file_digest(file, "sha256").hexdigest()
            archive.extract(file, folder)
        return _describe(fmu.stem, sha256, folder, text_bytes)
    except (ValueError, OSError) as error:
        shutil.rmtree(folder)
        problem = f"cannot unpack it: {error.strerror or error}" if isinstance(error, OSError) else error
        raise Refused(f"{fmu}: {problem}") from error


def _describe(name: str, sha256: str, folder: Path, text_bytes: int) -> Model:
    description, root = _read(folder)
    interface = description.coSimulation
    public = _public(description)
    converted = _convert(description, root, public, text_bytes)

    def role(wanted: str) -> tuple[Variable, ...]:
        return tuple(converted[source.name] for source in public if _ROLES[source.causality] == wanted)

    return Model(
        name=name,
        folder=str(folder),
        sha256=sha256,
        fmi_version=description.fmiVersion,
        identifier=interface.modelIdentifier,
        guid=description.guid or "",
        binary=binary.find(folder, interface.modelIdentifier, description.buildConfigurations),
        inputs=role("input"),
        outputs=role("output"),
        parameters=role("parameter"),
        references={source.name: source.valueReference for source in public},
        structural=tuple(source.name for source in public if source.causality == "structuralParameter"),
        default_step_s=_default_step_s(description),
        can_serialize=bool(interface.canGetAndSetFMUstate and interface.canSerializeFMUstate),
        needs_tool=bool(interface.needsExecutionTool),
        uses_events=bool(_clocks(description) and interface.hasEventMode),
        version=description.version or "",
        description=description.description or "",
        tool=description.generationTool or "",
    )


def _read(folder: Path) -> tuple[Any, ElementTree.Element]:
    from fmpy import read_model_description

    try:
        root = ElementTree.parse(folder / "modelDescription.xml").getroot()
        # Working FMUs of well-known exporters break the schema, so it is not enforced.
        is_first = root.get("fmiVersion") == "1.0"
        description = None if is_first else read_model_description(folder, validate=False)
    except Exception as error:  # FMPy raises whatever a malformed file leads it to
        raise ValueError(f"its modelDescription.xml cannot be read ({error}); export it again") from error
    advice = "export it as an FMI 2.0 or 3.0 co-simulation FMU"
    if description is None:
        raise ValueError(f"it is an FMI 1.0 model; {advice}")
    if description.coSimulation is None:
        kind = "scheduled execution" if description.scheduledExecution else "model exchange"
        raise ValueError(f"it supports only {kind}; {advice}, which includes a solver")
    identifier = description.coSimulation.modelIdentifier
    if not identifier or "/" in identifier:
        raise ValueError(f"its modelIdentifier {identifier!r} is not a file name; export it again")
    for clock in _clocks(description):
        if clock.causality == "input" and clock.intervalVariability != "triggered":
            raise ValueError(
                f'its input clock "{clock.name}" must be ticked by the importer, which Convoy does not do; '
                "export it with its clocks inside"
            )
    return description, root


def _default_step_s(description: Any) -> float:
    step_s = float(getattr(description.defaultExperiment, "stepSize", None) or 0)
    return step_s if 0 < step_s < math.inf else 0.01


def _clocks(description: Any) -> list[Any]:
    return [source for source in description.modelVariables if source.type == "Clock"]


def _public(description: Any) -> list[Any]:
    """Clocked variables are off limits between steps, and the size of a published array is fixed."""
    public = [
        source
        for source in description.modelVariables
        if source.causality in _ROLES and source.type != "Clock" and not source.clocks
    ]
    sizes = {dimension.valueReference for source in public for dimension in source.dimensions}
    return [source for source in public if source.valueReference not in sizes]


def _convert(
    description: Any, root: ElementTree.Element, public: list[Any], text_bytes: int
) -> dict[str, Variable]:
    elements = {element.get("name"): element for element in root.iterfind("ModelVariables/*")}
    units = {unit.name: unit for unit in description.unitDefinitions}
    converted = {}
    for source in public:
        element = elements[(source.alias or source).name]
        typed = element.find(source.type) if description.fmiVersion == "2.0" else element
        try:
            if source.name in converted:
                raise ValueError("another variable has the same name")
            if not 0 <= source.valueReference < 1 << 32:
                raise ValueError("its valueReference is out of range")
            converted[source.name] = variables.convert(source, typed, units, text_bytes)
        except (ValueError, TypeError, AttributeError) as error:
            raise ValueError(
                f'modelDescription.xml, line {source.sourceline}: variable "{source.name}": {error}; '
                "export it again"
            ) from error
    return converted
