"""Why a run fails or waits, in words that tell the customer where and reveal nothing of the model."""

from convoy.master.copies.copy import Copy
from convoy.master.copies.mishaps import Mishap
from convoy.master.exact.marks import Marks
from convoy.master.exact.run import Failure
from convoy.scenario.model import own_models
from convoy.scenario.model.plan import Plan
from convoy.scenario.semantics.initialisation import MISSED_STOP
from convoy.text import listed, printable, quoted
from convoy.wire.formats.records import Job

_DEEDS = {
    "error": "reported an error",
    "discard": "discarded its step",
    "terminate": "asked to end the simulation, which only a unit with may_end = true may,",
    "nan": "gave a NaN",
    "too_long": "gave a text or binary value longer than its owner allows",
    "drifted": "lost track of the time, so it needs the run's step to be its own fixed one,",
    "library": "could not be loaded, as its binary is faulty or needs a library that its host lacks,",
    "load": "could not be loaded or instantiated",
    "unbound": "has a name or a library that cannot be told from its host's, as was found",
    "server": "called a server that its owner has not listed, near or",
    "path": "was given a text that could name a file, which its owner does not allow",
    "range": "was given, by a connection, a parameter value outside the range that its model declares",
    "crashed": "crashed, and did so again when rebuilt,",
    "killed": "was killed each time that it was rebuilt, perhaps for want of memory,",
    "hung": "hung, and did so again when rebuilt,",
    "differs": "does not repeat itself: when rebuilt, it did not do as it had done before",
    "disputed": "gave other rows on one host than on another",
    "warns": "does not repeat itself: when rebuilt, it warned in other steps than before, first",
}
_UNSOLVED = {  # why Convoy's solver gave up
    "inaccurate": "It could not meet its tolerance: the model may grow without bound, or jump without an "
    "event. If the model is just fast, give it a shorter step or a larger tolerance.",
    "undefined": "The model has no derivatives for the states that lie ahead.",
    "chatter": "The model's events did not end. If they are just frequent, give it a shorter step.",
    "too_large": "The model has too many states, or couples too many of them tightly.",
}
MODEL_OR_HOST = " Either the model depends on more than its inputs, or a host has computed wrongly."
VARYING_WARNINGS = " If that is harmless, its owner can add `warnings = false` to the model's policy."
SAVED_IN_DOUBT = " Its rows from that step on are saved, but may be wrong."
_STANDSTILLS = {
    "stopped": "has been stopped",
    "disk": "waits for a disk that does not answer",
}
_LIMITS = {"open_files": "open files", "file_size": "the size of a file", "memory": "memory"}
HOSTS_LIMITS = (*_LIMITS, "disk_full")
_TROUBLES = {
    "crashed": "crashed",
    "hung": "hung",
}


def other_cause(job: Job) -> str:
    """What follows an error that blames a model for a replay that differs."""
    if job.plan.edition or job.keeps_edition:
        return ""
    return (
        " But an earlier release of Convoy began this run, and may have stepped the model differently, "
        "so the model need not be at fault. Submit the run again."
    )


def culprit(marks: Marks, mishap: Mishap) -> int:
    """The unit's place in its group."""
    return mishap.unit if 0 <= mishap.unit < len(marks.group.spec.units) else 0


def _sentence(marks: Marks, mishap: Mishap, deed: str) -> str:
    spec, supplier = marks.group.spec.units[culprit(marks, mishap)], marks.group.supplier
    when = f"at step {mishap.step}" if mishap.step > 0 else "at step 0, while initialising"
    sentence = f'Unit "{spec.name}" ({supplier}/{spec.model}) {deed} {when}.'
    if reason := _UNSOLVED.get(mishap.kind):
        end_s = spec.start_s + max(mishap.step, 0) * marks.group.spec.step_s
        sentence += f" That is at {end_s:.12g} s. {reason}"
    if mishap.nan_outputs is not None:
        names = listed(map(quoted, mishap.nan_outputs))
        sentence += f" It was in {names or f'an output that {supplier} does not publish'}."
    if mishap.kind in MISSED_STOP and 1 < spec.stride == mishap.step and not spec.needs_stop:
        sentence += " If its model needs to know the stop time, give the unit needs_stop = true."
    return sentence + _lookup(marks, mishap.reference)


def _lookup(marks: Marks, reference: str) -> str:
    if not reference:
        return ""
    if own_models.is_own(marks.group.supplier):
        return " Its log went to the program that hosted it."
    return f" {marks.group.supplier} can look up the details under reference {printable(reference[:64])}."


def describe(marks: Marks, mishap: Mishap) -> Failure:
    if mishap.unit < 0 and mishap.kind == "crashed":
        return crash_between_calls(marks, mishap.step)
    deed = "could not be integrated" if mishap.kind in _UNSOLVED else _DEEDS.get(mishap.kind, "failed")
    sentence = _sentence(marks, mishap, deed)
    return Failure(mishap.step, marks.index, sentence, mishap.digest)


def crash_between_calls(marks: Marks, step: int) -> Failure:
    """Any of the worker's units may have spoilt its memory."""
    sentence = f"One of {', '.join(marks.units)} keeps crashing its worker, near step {step}."
    return Failure(step, marks.index, sentence)


def trouble(marks: Marks, host: str, mishap: Mishap) -> str:
    """For a unit that could not do on this host what it has done before."""
    if mishap.kind == "closed":
        return (
            f"{', '.join(marks.units)} cannot go on, as {marks.group.supplier} has closed a model, or a "
            "variable that this run uses. It goes on once that is undone."
        )
    if mishap.kind == "disk_full":
        sentence = f"{', '.join(marks.units)} could not be started on {host}, as its disk is full."
    elif mishap.kind == "withdrawn":
        sentence = (
            f"The worker of {', '.join(marks.units)} cannot go on, as {host} lacks something in "
            "`paths`, `shared_paths`, `forward` or `network` that this run began with."
        )
    elif mishap.kind == "clock":
        sentence = (
            f"{marks.units[culprit(marks, mishap)]} cannot go on, as {host} cannot give it the run's clock, "
            "with which it began. The model is open there, or the run is older than its `date_days` allow."
        )
    else:
        deed = f"could not be started on {host}: it {_TROUBLES.get(mishap.kind, 'failed')}"
        sentence = _sentence(marks, mishap, deed)
    return f"{sentence} Convoy keeps trying its supplier's hosts."


def futility(marks: Marks, count: int, host: str, kind: str, reference: str) -> str:
    if kind in ("declined", "closed"):
        return (
            f"{host} has refused {', '.join(marks.units)}, for want of a seat or memory, or by its policy. "
            "Convoy keeps trying its supplier's hosts."
        )
    sentence = (
        f"The worker of {', '.join(marks.units)} was lost {count} times with no progress, last on {host}."
    )
    if kind in _LIMITS:
        sentence += f" It met that host's limit on {_LIMITS[kind]}."
    elif kind in _TROUBLES:
        sentence += f" It {_TROUBLES[kind]}."
    return f"{sentence}{_lookup(marks, reference)} Convoy keeps trying its supplier's hosts."


def stuck(copy: Copy | None) -> str | None:
    """What its host says is wrong with its worker, if anything."""
    if not (copy and copy.host.reachable and (why := copy.host.load.stuck.get(copy.name))):
        return None
    return f"The worker of {', '.join(copy.slot.marks.units)} on {copy.host.name} {_STANDSTILLS[why]}."


def not_repeated(marks: Marks, count: int, host: str, mishap: Mishap) -> str:
    """For a group whose second copies keep being lost."""
    is_hosts = mishap.kind in ("disk_full", "withdrawn", "closed")
    known = (mishap.unit >= 0 and mishap.kind not in _LIMITS) or is_hosts
    reason = (
        trouble(marks, host, mishap) if known else futility(marks, count, host, mishap.kind, mishap.reference)
    )
    return f"Its rows cannot be computed a second time. {reason}"


def unit_of_cell(plan: Plan, marks: Marks, cell: int) -> int:
    """The place in its group of the unit that fills this cell, as far as the plan shows."""
    cell += sum(group.spec.output_cells for group in plan.groups[: marks.index])
    names = marks.units
    owners = [(c.cell, names.index(c.unit)) for c in plan.columns if c.unit in names and c.cell <= cell]
    return max(owners, default=(0, 0))[1]
