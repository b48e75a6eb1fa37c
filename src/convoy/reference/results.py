"""Scenarios resolved against a folder of FMUs, as results like a cluster's."""

import os
import re
import tempfile
import time
from collections.abc import Callable, Collection, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from msgspec.structs import replace

from convoy.client.results.inputs import Inputs
from convoy.client.results.result import Result
from convoy.client.results.selection import Selection
from convoy.errors import ConvoyError, Refused
from convoy.fmi.package.model import Access, Model
from convoy.fmi.package.platform import platform_id
from convoy.fmi.probe.describe import unpack, with_access
from convoy.fmi.sandbox import confinement
from convoy.reference.in_runners import probed
from convoy.reference.process import HANG_TIMEOUT_S, Counted, blocks, find_stop
from convoy.scenario.model import own_models
from convoy.scenario.model.definition import Scenario
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.plan import Plan
from convoy.scenario.resolve import formers
from convoy.scenario.resolve.resolver import resolve_all
from convoy.scenario.semantics.stop_watch import Stop
from convoy.text import quoted, suggestion

_OWNER = own_models.supplier_name("here", "you")
_USUAL_TEXT_BYTES = 256
_MOST_TEXT_BYTES = 65_536  # that a supplier can allow
_TOO_LONG = re.compile(r"a (?:String|Binary) of (\d+) bytes is over the limit")


@contextmanager
def reference_results(
    scenarios: Sequence[Scenario],
    folder: Path,
    selection: Selection,
    hang_timeout_s: float = HANG_TIMEOUT_S,
    jobs: int | None = None,
    access: Access | None = None,
    date: int | None = None,
    note_rows: Callable[[int], None] = lambda count: None,
) -> Iterator[list[Result]]:
    """A result for each scenario, which is computed as it is read. `folder` holds SUPPLIER/MODEL.fmu.

    A result knows its length, so a scenario that can end early is first run to find that. So is one
    with texts in its rows, to find the room that they need: no supplier's `text_bytes` is known here.
    The runs' `date` is now, unless it is given. `note_rows` is told how many more rows a result has got.
    """
    date = date or int(time.time())
    scenarios = [replace(each, date=date, formers=formers.of_rows(each)) for each in scenarios]
    with tempfile.TemporaryDirectory(prefix="convoy-models-") as scratch:
        own = own_models.files(scenarios)
        names = {text: f"{_OWNER}/{own_models.model_name(path.stem, path)}" for text, path in own.items()}
        fmus = _find_fmus(scenarios, folder) | {names[text]: path for text, path in own.items()}
        scenarios = own_models.renamed(scenarios, names)
        former = list(_former_models(scenarios, folder, fmus.keys(), Path(scratch)))
        with ThreadPoolExecutor(jobs or len(os.sched_getaffinity(0))) as pool:
            text_bytes = _USUAL_TEXT_BYTES
            resolved = partial(_resolved, scenarios, fmus, former, Path(scratch), access or Access())
            plans, by_hash = resolved(text_bytes)
            while True:
                tried = list(pool.map(partial(_try, by_hash, hang_timeout_s), plans))
                needed_bytes = max((size for _, size in tried if size <= _MOST_TEXT_BYTES), default=0)
                if needed_bytes <= text_bytes:
                    break
                text_bytes = 1 << (needed_bytes - 1).bit_length()
                try:
                    plans, by_hash = resolved(text_bytes)
                except Refused:  # no row has that much room, so those runs fail and say why
                    break
        yield [
            _result(plan, by_hash, hang_timeout_s, selection, stop, note_rows)
            for plan, (stop, _) in zip(plans, tried, strict=True)
        ]


def _result(
    plan: Plan,
    models: dict[str, Model],
    hang_timeout_s: float,
    selection: Selection,
    stop: Stop | None,
    note_rows: Callable[[int], None],
) -> Result:
    """It is computed only as far as its last selected row, so its warnings are counted up to there."""
    last_step, reason = stop or (plan.steps, None)
    counted = Counted(max(selection.steps(plan, last_step)[-1:], default=0))

    def computed(step: int) -> Iterator[tuple[int, int, bytes]]:
        for block in blocks(plan, models, hang_timeout_s, step, counted=counted):
            note_rows(block[1])
            yield block

    inputs = None
    if selection.inputs:
        inputs = Inputs(plan, lambda owner, unit: _interface(f"{owner}/{unit.model}", models[unit.sha256]))
    return Result(
        plan, computed, last_step, selection, stopped_by=reason, warnings=counted.warnings.copy, inputs=inputs
    )


def _resolved(
    scenarios: Sequence[Scenario],
    fmus: dict[str, Path],
    former: list[Interface],
    scratch: Path,
    access: Access,
    text_bytes: int,
) -> tuple[list[Plan], dict[str, Model]]:
    """The plans, and their models by SHA-256."""
    named = {name for each in scenarios for unit in each.units.values() for name in unit.locals}
    access = replace(access, locals=tuple(named))
    models = {
        name: with_access(unpack(fmu, scratch / f"{number}-{text_bytes}", text_bytes, wine=True), access)
        for number, (name, fmu) in enumerate(fmus.items())
    }
    for model in models.values():
        confinement.require(model)
    models = {name: probed(model) for name, model in models.items()}
    plans = resolve_all(scenarios, [*(_interface(name, model) for name, model in models.items()), *former])
    return plans, {model.sha256: model for model in models.values()}


def _try(models: dict[str, Model], hang_timeout_s: float, plan: Plan) -> tuple[Stop | None, int]:
    """Where the run ends early, if it does, and the size of the text for which it lacks room, or 0."""
    stop = find_stop(plan, models, hang_timeout_s)
    has_text = any(
        each.type in ("String", "Binary") and each.name in unit.outputs
        for _, unit in plan.unit_specs()
        for each in models[unit.sha256].outputs
    )
    try:
        for _ in blocks(plan, models, hang_timeout_s, 0) if has_text and not stop else ():
            pass
    except ConvoyError as error:
        if too_long := _TOO_LONG.search(str(error)):
            return None, int(too_long[1])
    return stop, 0


def _fmus_in(folder: Path) -> dict[str, Path]:
    return {f"{fmu.parent.name}/{fmu.stem}": fmu for fmu in sorted(folder.glob("*/*.[fF][mM][uU]"))}


def _former_models(
    scenarios: Sequence[Scenario], folder: Path, running: Collection[str], scratch: Path
) -> Iterator[Interface]:
    """Those that a layer has replaced, if they are in the folder. Only their units are read."""
    wanted = {model for each in scenarios for model in formers.models(each)}.difference(running)
    for number, (name, fmu) in enumerate(_fmus_in(folder).items() if wanted else ()):
        if name in wanted:
            with suppress(ConvoyError):
                yield _interface(
                    name, unpack(fmu, scratch / f"former-{number}", _USUAL_TEXT_BYTES, wine=True)
                )


def _find_fmus(scenarios: Sequence[Scenario], folder: Path) -> dict[str, Path]:
    present = _fmus_in(folder)
    wanted = {u.model for each in scenarios for u in each.units.values() if not own_models.is_path(u.model)}
    if wanted and not present:
        raise Refused(f"{folder}: holds no SUPPLIER/MODEL.fmu")
    for scenario in scenarios:
        for name, unit in scenario.units.items():
            if unit.model in wanted and unit.model not in present:
                problem = f"{folder} has no model {quoted(unit.model)}{suggestion(unit.model, present)}"
                raise Refused(f"{scenario.origin}: units.{name}: {problem}")
    return {model: present[model] for model in sorted(wanted)}


def _interface(name: str, model: Model) -> Interface:
    supplier, _, own_name = name.partition("/")
    variables = model.inputs, model.outputs, model.parameters
    return Interface(
        supplier, own_name, model.sha256, platform_id(), model.fmi_version, *variables, model.version,
        timing=model.timing, own_solver=model.own_solver, model_exchange=bool(model.exchange),
        scouts=True, is_large=model.is_large, locals=model.locals,
    )  # fmt: skip
