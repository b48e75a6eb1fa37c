"""Scenarios resolved against a folder of FMUs, as results like a cluster's."""

import os
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

from convoy.client.result import Result
from convoy.client.selection import Selection
from convoy.errors import Refused
from convoy.fmi.describe import unpack
from convoy.fmi.model import Model
from convoy.fmi.platform import platform_id
from convoy.reference.process import HANG_TIMEOUT_S, blocks, find_stop
from convoy.scenario.definition import Scenario
from convoy.scenario.interface import Interface
from convoy.scenario.resolve import resolve_all
from convoy.scenario.wording import quoted, suggestion


@contextmanager
def reference_results(
    scenarios: Sequence[Scenario],
    folder: Path,
    selection: Selection,
    hang_timeout_s: float = HANG_TIMEOUT_S,
    jobs: int | None = None,
) -> Iterator[list[Result]]:
    """A result for each scenario, which is computed as it is read. `folder` holds SUPPLIER/MODEL.fmu.

    A result knows its length, so a scenario that can end early is first run to find that.
    """
    with tempfile.TemporaryDirectory(prefix="convoy-models-") as scratch:
        fmus = _find_fmus(scenarios, folder)
        models = {name: unpack(fmu, Path(scratch, str(n))) for n, (name, fmu) in enumerate(fmus.items())}
        plans = resolve_all(scenarios, [_interface(name, model) for name, model in models.items()])
        by_hash = {model.sha256: model for model in models.values()}
        with ThreadPoolExecutor(jobs or len(os.sched_getaffinity(0))) as pool:
            stops = list(pool.map(lambda plan: find_stop(plan, by_hash, hang_timeout_s), plans))
        yield [
            Result(
                plan, partial(blocks, plan, by_hash, hang_timeout_s), last_step, selection, stopped_by=reason
            )
            for plan, stop in zip(plans, stops, strict=True)
            for last_step, reason in [stop or (plan.steps, None)]
        ]


def _find_fmus(scenarios: Sequence[Scenario], folder: Path) -> dict[str, Path]:
    present = {f"{fmu.parent.name}/{fmu.stem}": fmu for fmu in sorted(folder.glob("*/*.[fF][mM][uU]"))}
    if not present:
        raise Refused(f"{folder}: holds no SUPPLIER/MODEL.fmu")
    for scenario in scenarios:
        for name, unit in scenario.units.items():
            if unit.model not in present:
                problem = f"{folder} has no model {quoted(unit.model)}{suggestion(unit.model, present)}"
                raise Refused(f"{scenario.origin}: units.{name}: {problem}")
    return {unit.model: present[unit.model] for scenario in scenarios for unit in scenario.units.values()}


def _interface(name: str, model: Model) -> Interface:
    supplier, _, own_name = name.partition("/")
    variables = model.inputs, model.outputs, model.parameters
    return Interface(
        supplier, own_name, model.sha256, platform_id(), model.fmi_version, *variables, model.version,
        timing=model.timing,
    )  # fmt: skip
