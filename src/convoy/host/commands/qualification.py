"""`convoy qualify`: the evidence about a model, in words that its owner can decide on."""

import json
import math
import tempfile
from collections.abc import Iterator
from pathlib import Path

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.fmi.package.model import Access
from convoy.fmi.probe.clocks import choice_advice, date_advice
from convoy.fmi.probe.describe import unpack
from convoy.fmi.probe.qualify import Evidence, evidence
from convoy.fmi.sandbox.confinement import meeting_advice, missed_server_advice
from convoy.scenario.model.solvers import VERSION, Solver
from convoy.text import listed

_LONG_RUN_STEPS = 150_000
_NOISY = 1e-12  # some thousands of last bits


def gather(
    fmu: Path, steps: int, step_s: float | None, budget_s: float, access: Access, solver: Solver = "own"
) -> Evidence:
    if step_s is not None and not (math.isfinite(step_s) and step_s > 0):
        raise Refused(f"--step must be a number of seconds above 0, not {step_s}")
    with tempfile.TemporaryDirectory(prefix="convoy-qualify-") as folder:
        model = replace(unpack(fmu, Path(folder, "model"), wine=True), access=access)
        if solver == "convoy":
            if not model.exchange:
                raise Refused(f"{fmu}: its library has no model exchange, which Convoy's solver needs")
            model = model.with_solver(VERSION)
        return evidence(model, steps, step_s, budget_s)


def explain(name: str, found: Evidence) -> Iterator[str]:
    probe = found.probe
    inputs = "moving inputs" if found.inputs_varied else "its inputs at their start values"
    yield f"{name}: {found.steps:,} steps of {found.step_s:g} s, with default parameters and {inputs}"
    if probe.missed_server:
        yield f"No host would offer it, as {missed_server_advice(name, probe.missed_server)}."
        yield "This command takes them as --forward, --absent, --shared-path and --network."
    if probe.meeting:
        yield f"Take care: {meeting_advice(name, probe.meeting)}."
    if probe.needs_clock_choice:
        yield f"Take care: {choice_advice(name)}."
    if probe.follows_date:
        yield f"Take care: {date_advice(name)}."
    if probe.problem:
        yield f"It did not run to the end: {probe.problem}"
        return
    yield f"  cost      {probe.step_cost_s * 1e6:,.1f} µs a step, {probe.memory_bytes / 1e6:,.1f} MB"
    if not probe.repeatable:
        yield "  repeats   NO: two processes gave different bits from the same inputs"
        yield ""
        yield "Runs with it are refused. Look for a clock, a random seed, threads or uninitialised memory."
        if probe.differing:
            yield f"Only {listed(probe.differing)} differed. It can run if `outputs` lists only others."
        return
    yield "  repeats   yes: two processes gave the same bits"
    yield f"  scouts    {f'no: {found.scouts_off}' if found.scouts_off else 'possible'}"
    yield from _last_bit(found)
    if found.needs_stop_time:
        yield "  starts    only if it is told a stop time, which runs find out by themselves"
    if found.needs_inputs_first:
        yield "  starts    only if its inputs are set before it is read, which runs find out by themselves"
    yield f"  images    {f'no: {probe.images_problem}' if probe.images_problem else 'yes: it is contained'}"
    for restore in found.restores:
        outcome = f"NO: {restore.problem}" if restore.problem else "the same bits in a new process"
        yield f"  restores  from step {restore.step:,} ({restore.state_bytes:,} bytes): {outcome}"
    yield ""
    fallback = "recovers by replay from step 0"
    if not probe.images_problem:
        yield "It recovers from images, with no setting. The rest matters only in a group with an open model,"
        yield "or if it reaches outside its own folder in a run."
        fallback = "needs a replay from step 0 in those cases"
    replay = f"about {probe.step_cost_s * _LONG_RUN_STEPS:,.1f} s of CPU at step {_LONG_RUN_STEPS:,}"
    if not probe.restores:
        yield f"Leave it out of exact_state: {probe.restore_problem}."
        yield f"It {fallback}, which is just as exact and takes {replay}."
        return
    yield "No test reaches every mode of a model. If you know that its saved state leaves nothing out,"
    yield "add it to this line of host.toml, above the first [table]:"
    yield ""
    yield f"  exact_state = [{json.dumps(name, ensure_ascii=False)}]"
    yield ""
    yield f"Without that it {fallback}: {replay}."


def _last_bit(found: Evidence) -> Iterator[str]:
    if not found.growth:
        return
    moved = ", ".join(f"{share:.0e} within {steps} steps" for steps, share in found.growth)
    if (worst := found.growth[-1][1]) < _NOISY:
        yield f"  last bit  stays small: outputs moved by {moved if worst else 'nothing'}"
        return
    yield f"  last bit  GROWS: outputs moved by {moved}, of their size"
    yield "            Scouts gain little in its loops. Export it with a fixed-step solver, or ask customers"
    yield "            to declare a resolution for its inputs; see docs/supplier.md."
