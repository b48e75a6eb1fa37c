"""Unpacks an FMU and describes it. No model code runs here."""

import hashlib
import math
import shutil
from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.fmi.package import archive, binary, checksums, exchange, variables
from convoy.fmi.package.cell_layout import TEXT_TYPES
from convoy.fmi.package.model import Access, Binary, Exchange, Model
from convoy.fmi.probe import clocks
from convoy.fmi.sandbox import sharing
from convoy.fmi.sandbox.python_models import is_python_model
from convoy.scenario.model import measures
from convoy.scenario.model.description import Declared, Description
from convoy.scenario.model.interface import LARGE_STATES, BaseUnit, Clock, Timing, Variable
from convoy.scenario.resolve.timing import clock_steps, clocks_step_s

_PUBLIC = ("input", "output", "parameter", "structuralParameter")
_DERIVATIVES = "ModelStructure/Derivatives/Unknown | ModelStructure/ContinuousStateDerivative"  # FMI 2 | 3
_SECOND = tuple(int(dimension == "s") for dimension in measures.DIMENSIONS)


def unpack(fmu: Path, folder: Path, text_bytes: int = 256, wine: bool = False) -> Model:
    """Unpacks into `folder`, which must be absent or empty, and is left so if the FMU is refused.

    Each String or Binary value gets room for `text_bytes` in a row. `wine` allows a Windows library.
    """
    folder = folder.absolute()
    folder.mkdir(parents=True, exist_ok=True)
    if any(folder.iterdir()):
        raise Refused(f"{folder}: cannot unpack {fmu.name} here, as the folder is not empty")
    try:
        with fmu.open("rb") as file:
            sha256 = hashlib.file_digest(file, "sha256").hexdigest()
            archive.extract(file, folder)
        model = _describe(fmu.stem, sha256, folder, text_bytes, wine)
        model = replace(model, stock=checksums.take_stock(folder, fmu, model.binary.path))
        model = replace(model, own_process=sharing.obstacle(model), may_read_clock=clocks.may_be_read(model))
        return replace(model, ignores_place=not model.own_process and sharing.ignores_place(model))
    except (ValueError, OSError) as error:
        shutil.rmtree(folder)
        problem = f"cannot unpack it: {error.strerror or error}" if isinstance(error, OSError) else error
        raise Refused(f"{fmu}: {problem}") from error


def with_access(model: Model, access: Access) -> Model:
    """Also finds the local variables that `access` names, if they are numbers of a fixed size.

    Only those are described, as an exporter may list a hundred thousand.
    """
    found, references, wanted = dict[str, Variable](), dict(model.references), set(access.locals)
    if wanted := wanted - {each.name for each in (*model.inputs, *model.outputs)}:
        description = Description(Path(model.folder, "modelDescription.xml"))
        for source in (each for each in description.variables if each.name in wanted):
            if source.causality != "local" or source.type in ("Clock", *TEXT_TYPES) or source.get("clocks"):
                continue
            with suppress(ValueError):  # `convoy host check` names it
                if not (variable := variables.convert(source, description, 0)).sized_by:
                    references[source.name] = source.reference
                    found[source.name] = replace(variable, start=None, local=False, display_units=())
    return replace(model, access=access, locals=tuple(found.values()), references=references)


def _describe(name: str, sha256: str, folder: Path, text_bytes: int, wine: bool) -> Model:
    description = Description(folder / "modelDescription.xml")
    root = description.root
    has_clocks = any(source.type == "Clock" for source in description.variables)
    public = _public(description)
    _refuse_addresses(public)
    roles: dict[str, list[Variable]] = {"input": [], "output": [], "parameter": []}
    references: dict[str, int] = {}
    alias_groups = _alias_groups(public)
    for source in public:
        # A fault in an inner variable is no reason to refuse a model.
        with suppress(ValueError) if source.causality == "local" else source.blamed():
            if source.name in references:
                raise ValueError("another variable has the same name")
            variable = variables.convert(source, description, text_bytes)
            references[source.name] = source.reference
            if source.causality == "output":
                roles["output"].append(replace(variable, display_units=()))
            if source.causality != "output" or source.has_settable_start:
                variable = replace(variable, alias_group=alias_groups.get(source.name, 0))
                roles["input" if source.causality == "input" else "parameter"].append(variable)
    changing = [source.name for source in public if source.causality == "input" and not source.is_continuous]
    tunable = [variable.name for variable in roles["parameter"] if variable.tunable]
    unit_s = _time_unit_s(description)
    default_step_s = max(description.time("DefaultExperiment", "stepSize"), 0.0) * unit_s
    own_solver = description.interface.tag == "CoSimulation"
    varies_steps = not own_solver or description.can("canHandleVariableCommunicationStepSize")
    timing = Timing(
        start_s=description.time("DefaultExperiment", "startTime") * unit_s,
        internal_step_s=max(description.time("CoSimulation", "fixedInternalStepSize"), 0.0) * unit_s,
        suggested_step_s=0.0 if varies_steps else default_step_s,
        clocks=_input_clocks(description, unit_s),
    )
    uses_events = has_clocks and description.can("hasEventMode")
    in_python = is_python_model(folder / "resources")  # the tool that PythonFMU declares is the interpreter
    library = binary.find(folder, description, wine)
    return Model(
        name=name,
        folder=str(folder),
        sha256=sha256,
        fmi_version=description.fmi_version,
        identifier=description.identifier,
        guid=root.get("instantiationToken", root.get("guid", "")),
        binary=library,
        inputs=tuple(roles["input"]),
        outputs=tuple(roles["output"]),
        parameters=tuple(roles["parameter"]),
        references=references,
        structural=tuple(source.name for source in public if source.causality == "structuralParameter"),
        default_step_s=_probed_step_s(max(default_step_s, timing.internal_step_s) or 0.01, timing),
        timing=timing,
        time_unit_s=unit_s,
        varies_steps=varies_steps,
        can_serialize=description.can("canGetAndSetFMUState") and description.can("canSerializeFMUState"),
        needs_tool=description.can("needsExecutionTool") and not in_python,
        uses_events=uses_events,
        told_clocks=tuple(
            source.reference
            for source in description.variables
            if (source.type, source.causality) == ("Clock", "input")
            and source.get("intervalVariability") in ("fixed", "tunable")
        ),
        discrete=(*tunable, *(changing if uses_events else ())),
        version=root.get("version", ""),
        description=root.get("description", ""),
        tool=root.get("generationTool", ""),
        is_large=len(root.xpath(_DERIVATIVES)) >= LARGE_STATES,
        own_solver=own_solver,
        exchange=_exchange(description, library, (*tunable, *changing)),
    )


def _exchange(description: Description, library: Binary, discrete: tuple[str, ...]) -> Exchange | None:
    """A model with a solver of its own runs, whatever is wrong with this. Only one library is loaded."""
    interface = description.root.find("ModelExchange")
    if interface is description.interface:
        if not library.has_exchange:
            raise ValueError("its library lacks the functions of model exchange; export it again")
        return exchange.read(description, interface, discrete)
    if (
        interface is not None
        and library.has_exchange
        and interface.get("modelIdentifier") == description.identifier
    ):
        with suppress(ValueError):
            return exchange.read(description, interface, discrete)
    return None


def _alias_groups(public: list[Declared]) -> dict[str, int]:
    """A number for each name of a variable that can be set under several.

    In FMI 2.0 each type has references of its own, and an enumeration is an Integer.
    """
    names: dict[tuple[str, int], list[str]] = {}
    for source in public:
        if source.causality != "output" or source.has_settable_start:
            with suppress(ValueError):  # it is named when the variable is converted
                kind = "Int32" if source.type == "Enumeration" else source.type
                names.setdefault((kind, source.reference), []).append(source.name)
    groups = (group for group in names.values() if len(group) > 1)
    return {name: number for number, group in enumerate(groups, 1) for name in group}


def _input_clocks(description: Description, unit_s: float) -> tuple[Clock, ...]:
    """Those that Convoy ticks. A triggered one could only be ticked by another model, and so never is."""
    found = []
    for clock in description.variables:
        kind = clock.get("intervalVariability")
        if (clock.type, clock.causality, clock.alias) != ("Clock", "input", None) or kind == "triggered":
            continue
        with clock.blamed():
            interval, shift = float(clock.get("intervalDecimal", "0")), float(clock.get("shiftDecimal", "0"))
            if resolution := float(clock.get("resolution", "0")):
                interval = float(clock.get("intervalCounter", "0")) / resolution or interval
                shift = float(clock.get("shiftCounter", "0")) / resolution or shift
            found.append(Clock(interval * unit_s, shift * unit_s, clock.reference))
        is_periodic = (
            kind in ("constant", "fixed", "tunable") and 0 < interval < math.inf and 0 <= shift < math.inf
        )
        has_event_mode = description.can("hasEventMode") or description.interface.tag == "ModelExchange"
        if not (is_periodic and has_event_mode):
            raise ValueError(
                f'its input clock "{clock.name}" must be ticked by the importer, which Convoy does only in '
                "event mode, and at an interval that the description states; export it so, or with its "
                "clocks inside"
            )
    return tuple(found)


def _probed_step_s(usual_s: float, timing: Timing) -> float:
    """One at which its clocks can be ticked."""
    try:
        clock_steps(timing, usual_s)
    except Refused:
        return clocks_step_s(timing)
    return usual_s


def _refuse_addresses(public: list[Declared]) -> None:
    """Whoever set such a variable could read the worker's memory, and with it the model."""
    for source in public:
        if any(
            each.get("role", "").startswith("base.")
            for each in source.element.iter("{*}osmp-binary-variable")
        ):
            raise ValueError(
                f'"{source.name}" is a memory address (OSI sensor model packaging), which means nothing to '
                "another process; export it for FMI 3.0, with Binary variables"
            )


def _time_unit_s(description: Description) -> float:
    """Every time in a call, and in the description, is in the unit of the independent variable."""
    time = next((source for source in description.variables if source.causality == "independent"), None)
    if not time or not (unit := time.get("unit")):
        return 1.0
    with time.blamed():
        base = description.base_unit(unit)
    try:  # exporters leave BaseUnit empty for a name they do not know
        base = measures.defined(
            Variable("", unit=unit, base_unit=base if base and any(base.exponents) else None)
        )
    except Refused:
        base = None
    if not base or base != BaseUnit(_SECOND, base.factor) or not 0 < base.factor < math.inf:
        raise ValueError(
            f'it advances over "{time.name}" in "{unit}", which is not known to be a unit of time; '
            "export it over time, in seconds"
        )
    return base.factor


def _public(description: Description) -> list[Declared]:
    """Clocked variables are off limits between steps. A size is set under one name, which its arrays know."""
    public = [
        source
        for source in description.variables
        if (source.causality in _PUBLIC or (source.causality == "local" and source.has_settable_start))
        and source.type != "Clock"
        and not source.get("clocks")
    ]
    holders = set()
    for source in public:
        with suppress(ValueError):  # it is named when the variable is converted
            holders |= {size.element for size in description.sizes(source) if isinstance(size, Declared)}
    return [
        source
        for source in public
        if source.element not in holders
        or (source.causality == "structuralParameter" and source.alias is None)
    ]
