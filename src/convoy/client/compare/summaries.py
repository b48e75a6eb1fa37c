"""What a comparison says beside the signals: how models' interfaces, verdicts and figures differ."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

from convoy.client.compare.comparison import Change, Comparison, changes, meaning
from convoy.client.reports.verdict import RunReport, as_written, number, run_report
from convoy.scenario.model.interface import Interface, Variable
from convoy.scenario.model.plan import Plan
from convoy.wire.messages.status import RunStatus
from convoy.wire.messages.verdicts import Judgement

Build = tuple[str, str]
"""SUPPLIER/MODEL, and its SHA-256."""

_RESULTS = {True: "passed", False: "broken", None: "open"}


def replaced_builds(old: Plan, new: Plan) -> list[tuple[Build, Build]]:
    """Of the units that both have."""
    was, now = ({u.name: (f"{owner}/{u.model}", u.sha256) for owner, u in p.unit_specs()} for p in (old, new))
    return [(was[name], build) for name, build in now.items() if was.get(name, build) != build]


def add_interfaces(
    comparisons: Sequence[Comparison],
    replaced: Mapping[str | None, list[tuple[Build, Build]]],
    offered: Sequence[Interface],
) -> None:
    """Two builds are compared once, with the first pair of runs that has them. `replaced` is by later run."""
    known, seen = {(each.model, each.sha256): each for each in offered}, set[tuple[Build, Build]]()
    for comparison in comparisons:
        for builds in (each for each in replaced.get(comparison.after, ()) if each not in seen):
            seen.add(builds)
            if gone := next((each for each in builds if each not in known), None):
                comparison.caveats.append(
                    f"The build {gone[1][:12]} of {gone[0]} is no longer on offer, so its interface is not "
                    "compared"
                )
            else:
                comparison.interfaces += _of_interfaces(known[builds[0]], known[builds[1]])


def _of_interfaces(old: Interface, new: Interface) -> list[Change]:
    """Variables that came, went or mean something else, and then the other facts of those that stayed."""
    was, now = _variables(old), _variables(new)
    found = changes(*({name: meaning(v) for name, v in each.items()} for each in (was, now)))
    for name in (name for name in now if was.get(name, now[name]) != now[name]):
        found += _facts(name, was[name], now[name])
    found += changes(_about(old), _about(new))
    return [Change(f"{new.model}: {each.what}", each.before, each.after) for each in found]


def _variables(model: Interface) -> dict[str, Variable]:
    kinds = {"input": model.inputs, "output": model.outputs, "parameter": model.parameters}
    return {f"{kind} {each.name}": each for kind, variables in kinds.items() for each in variables}


def _facts(name: str, old: Variable, new: Variable) -> Iterator[Change]:
    def facts(variable: Variable) -> dict[str, str]:
        found = {"default": variable.start, "minimum": variable.minimum, "maximum": variable.maximum}
        texts = {key: f"{v!r} {variable.unit or ''}".strip() for key, v in found.items() if v is not None}
        if variable.private:
            texts["default"] = "not published"
        elif variable.shape and variable.start is not None:
            texts["default"] = f"{len(variable.start):,} values"
        return {f"{key} of {name}": text for key, text in texts.items()}

    yield from changes(facts(old), facts(new))
    if old.shape and old.shape == new.shape and old.start and new.start:
        pairs = enumerate(zip(map(repr, old.start), map(repr, new.start), strict=False), 1)
        if moved := [(index, *pair) for index, pair in pairs if pair[0] != pair[1]]:
            index, before, after = moved[0]
            more = f" and {len(moved) - 1:,} more" * (len(moved) > 1)
            yield Change(f"default of {name}, element {index}{more}", before, after)


def _about(model: Interface) -> dict[str, str]:
    return {
        "FMI version": model.fmi_version,
        "fixed step": f"{model.timing.internal_step_s!r} s" if model.timing.internal_step_s else "none",
        "scouts": "allowed" if model.scouts else "not allowed",
    }


def add_outcomes(
    comparisons: Sequence[Comparison], runs: Sequence[RunStatus], judgements: Mapping[str, Judgement]
) -> None:
    """Each run was judged by the rules that it was submitted with."""
    reports = {run.id: run_report(run, judgements.get(run.id) or Judgement(), ()) for run in runs}
    for each in comparisons:
        if each.before and each.after:
            each.outcomes = _of_reports(reports[each.before], reports[each.after])


def _of_reports(old: RunReport, new: RunReport) -> list[Change]:
    """The verdict, then checks, then figures."""
    exact = changes(_outcomes(old, repr), _outcomes(new, repr))
    short = {each.what: each for each in changes(_outcomes(old, number), _outcomes(new, number))}
    return [short.get(each.what, each) for each in exact]  # in full only where the first digits agree


def _outcomes(run: RunReport, spelt: Callable[[Any], str]) -> dict[str, str]:
    def amount(value: float | None, unit: str | None) -> str:
        return "none" if value is None else f"{spelt(value)} {unit or ''}".strip()

    found = {"verdict": run.label}
    for check in map(as_written, run.checks):
        worst = "" if check.take else f", at worst {amount(check.worst, check.unit)}"
        found[f"check {check.name}"] = _RESULTS[check.passed] + worst
    return found | {f"figure {each.name}": amount(each.value, each.unit) for each in run.figures}
