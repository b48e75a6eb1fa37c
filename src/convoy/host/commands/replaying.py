"""`convoy host replay`: gathers a group's builds and saved inputs, and has `replay_process` run them."""

import signal
import subprocess
import sys
import tempfile
import time
from itertools import count
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.fmi.package.model import Model
from convoy.fmi.probe.describe import unpack, with_access
from convoy.fmi.run import progress
from convoy.fmi.sandbox import child_programs, confinement, environment
from convoy.host.base import checked_file
from convoy.host.base.replay_files import PATIENCE_S, QUESTION, REPLAYS, page_file
from convoy.host.commands import replay_process
from convoy.host.models import unpacked
from convoy.host.owner import access_log, policy, status_file
from convoy.host.owner.config import TEXT_BYTES, HostConfig
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.sized_variables import inlets
from convoy.text import printable, quoted
from convoy.vault.access import remove
from convoy.wire.messages.saved_inputs import AskInputs, SavedInputs


def replay(config: HostConfig, reference: str, csv_folder: Path | None) -> bool:
    """False if a model failed or gave other rows than the run has saved. It prints what happens."""
    status_file.require_the_agents_user(config)
    entry = next((each for each in access_log.entries(config) if each.get("reference") == reference), None)
    if not (entry and entry.get("units")):
        raise Refused(
            f"no unit's entry here has the reference {quoted(reference)}, which starts with its host's name"
        )
    status_file.read(config)
    (config.data / REPLAYS).mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory(dir=config.data / REPLAYS, ignore_cleanup_errors=True) as scratch:
        folder, builds = Path(scratch), list(zip(entry["models"], entry["sha256"], strict=True))
        own = {each: _model(config, *each, folder / f"model-{n}") for n, each in enumerate(set(builds))}
        spec = _fetch(AskInputs(entry["run"], entry["units"][0]), folder).spec
        if not spec or [(unit.model, unit.sha256) for unit in spec.units] != builds:
            raise ConvoyError("the broker gave another group than the audit log names")
        models = [  # with the locals that the run read, which may no longer be published
            with_access(model, replace(model.access, locals=unit.locals))
            for unit, model in zip(spec.units, map(own.__getitem__, builds), strict=True)
        ]
        interfaces = [
            Interface(
                config.supplier, m.name, m.sha256, "", m.fmi_version, m.inputs, m.outputs, m.parameters,
                own_solver=m.own_solver, model_exchange=bool(m.exchange), locals=m.locals,
            )
            for m in models
        ]  # fmt: skip
        policy.check(spec, interfaces, {name: config.rules_of(name) for name, _ in builds})
        if csv_folder:
            csv_folder.mkdir(parents=True, exist_ok=True)
        order = models, csv_folder and str(csv_folder.absolute()), entry.get("step", 0)
        checked_file.write(folder / replay_process.ORDER, order)
        status = _run(folder, entry["units"])
        in_runners = entry["units"] if entry.get("in_runner") else entry.get("in_runners")
        if in_runners and status in (0, replay_process.ONLY_DIFFERS):
            print("The units failed in runners, so they now run in those.", flush=True)
            contained = [
                replace(m, is_contained=u.name in in_runners) for u, m in zip(spec.units, models, strict=True)
            ]
            checked_file.write(folder / replay_process.ORDER, (contained, *order[1:]))
            (folder / replay_process.PROGRESS).unlink()
            for used in folder.glob("process-*"):  # by open units
                remove(used)
            status = _run(folder, entry["units"])
        return not status


def _model(config: HostConfig, name: str, sha256: str, folder: Path) -> Model:
    own, rules = config.policy_of(name), config.rules_of(name)
    if not (fmu := unpacked.ModelStore(config.data / "models", "").fmu(sha256)).exists():
        raise Refused(f"this host no longer has build {sha256[:12]} of {name}")
    model = unpack(fmu, folder, own.text_bytes or TEXT_BYTES, config.wine)
    texts = tuple(each.name for each in inlets(model) if policy.guarded(each, rules))
    confinement.require(model := replace(model, access=own.access(), name=name, guarded_text=texts))
    return model


def _fetch(question: AskInputs, folder: Path) -> SavedInputs:
    """Gives the first page, once all are there."""
    checked_file.write(folder / QUESTION, question)
    first, numbers = None, count()
    while True:
        file, deadline_s = page_file(folder, next(numbers)), time.monotonic() + 2 * PATIENCE_S
        while not (page := checked_file.read(file, SavedInputs)):
            if time.monotonic() > deadline_s:
                raise Unavailable("the agent has not fetched the inputs; see its log")
            time.sleep(0.02)
        if page.problem:
            raise ConvoyError(f"the inputs of {question.run} cannot be had: {printable(page.problem)}")
        first = first or page
        if not page.count:
            return first


def _run(folder: Path, units: list[str]) -> int:
    """Gives its exit status."""
    command = [sys.executable, "-P", "-m", replay_process.__name__]
    try:
        status = subprocess.run(command, cwd=folder, env=environment.for_models()).returncode
    finally:
        child_programs.bury(folder)
    if (call := progress.read_file(folder / replay_process.PROGRESS)).unit_index >= 0:
        how = signal.strsignal(-status) if status < 0 else f"exit status {status}"
        raise ConvoyError(f"{units[call.unit_index]} ended its process ({how}) at step {call.step}")
    return status
