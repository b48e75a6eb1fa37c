"""Rules that hold whatever the faults were, and so need no list of them.

Two answers are ordered only if one had arrived before the other was asked for.
"""

import math
from collections import Counter
from collections.abc import Iterable, Iterator
from typing import TypeVar

from convoy.checker.events import ENDED, Call, Cancel, Late, Rows, Status, Submit, told
from convoy.checker.record import Record

T = TypeVar("T")


def _with_earlier(answers: list[tuple[Call, T]]) -> Iterator[tuple[Call, T, list[tuple[Call, T]]]]:
    """Each answer, and those that had arrived before it was asked for and after the previous one was."""
    to_arrive = sorted(answers, key=lambda answer: -answer[0].answered_s)
    for call, value in sorted(answers, key=lambda answer: answer[0].asked_s):
        arrived = []
        while to_arrive and to_arrive[-1][0].answered_s < call.asked_s:
            arrived.append(to_arrive.pop())
        yield call, value, arrived


def saved_step_never_falls(record: Record) -> Iterator[str]:
    """A fetch of rows counts as well: it must reach any saved step that was shown."""
    sightings = record.sightings().items()
    saved = {
        id: [(c, run.saved_step) for c, run in seen if run.saved_step is not None] for id, seen in sightings
    }
    for fetch in record.all(Rows):
        if not fetch.error:
            saved[fetch.run].append((fetch, fetch.count - 1))
    for id, answers in saved.items():
        best: list[tuple[Call, int]] = []
        for call, step, earlier in _with_earlier(answers):
            best = sorted(best + earlier, key=lambda answer: answer[1])[-1:]
            if best and step < best[0][1]:
                yield f"{id}: step {step} from {told(call)}, after {best[0][1]} from {told(best[0][0])}"
                break


def ends_are_final(record: Record) -> Iterator[str]:
    """A broker without a majority may not know of the end, and says so with null."""
    for id, seen in record.sightings().items():
        known = [(call, (run.state, run.saved_step)) for call, run in seen if run.saved_step is not None]
        ends = [answer for answer in known if answer[1][0] in ENDED]
        if not ends:
            continue
        first, end = min(ends, key=lambda answer: answer[0].answered_s)
        for call, shown in known:
            if shown != end and (shown[0] in ENDED or call.asked_s > first.answered_s):
                yield f"{id}: {shown} from {told(call)}, but {end} from {told(first)}"
                break


def batches_are_whole_and_single(record: Record) -> Iterator[str]:
    submits = record.all(Submit)
    submitted = {name: submit for submit in submits for name in submit.scenarios}
    ids: dict[str, set[str]] = {}
    for submit in submits:
        if submit.batch and list(submit.ids) != list(submit.scenarios):
            yield f"{submit.key}: accepted as {list(submit.ids)} by {told(submit)}"
        for name, id in submit.ids.items():
            ids.setdefault(name, set()).add(id)
    for id, seen in record.sightings().items():
        for _, run in seen:
            ids.setdefault(run.name, set()).add(id)
    for name, found in ids.items():
        if len(found) > 1:
            yield f"{name} was submitted once, and exists as {sorted(found)}"
        if not submitted[name].valid:
            yield f"{name} exists, though its batch had a scenario that must be refused"
    for status in record.all(Status):
        counts = Counter(run.batch for run in status.runs)
        for batch, name in {run.batch: run.name for run in status.runs}.items():
            if counts[batch] != (size := len(submitted[name].scenarios)):
                yield f"{batch}: {counts[batch]} of its {size} runs, from {told(status)}"


def acknowledgements_hold(record: Record) -> Iterator[str]:
    """Clients name only batches and runs that they were told of, so no broker may refuse them."""
    doomed_s = record.doomed_s()

    def existing(ids: Iterable[str], call: Call) -> set[str]:
        return {id for id in ids if call.answered_s < doomed_s.get(id, math.inf)}

    for final in (status for status in record.all(Status) if status.final):
        known = {id for submit in record.all(Submit) for id in submit.ids.values()} | set(record.sightings())
        if final.error:
            yield f"no list of runs at the end: {final.error}"
            continue
        for id in sorted(existing(known, final) - {run.id for run in final.runs}):
            yield f"{id} was accepted or shown, and is gone at the end"
    for call in record.all(Call):
        named = _must_be_granted(call) if call.refused else None
        if named is not None and existing(named, call) == set(named):
            yield f"{type(call).__name__} of {named} was refused by {told(call)}: {call.error}"
    for status in record.all(Status):
        shown = {run.batch for run in status.runs}
        if not status.error and (missing := existing(status.targets, status) - shown):
            yield f"{sorted(missing)} left out by {told(status)}"
    finished = {
        id for id, seen in record.sightings().items() if any(run.state == "finished" for _, run in seen)
    }
    for cancel in record.all(Cancel):
        for run in cancel.runs:
            if run.is_under_way and not any(note.startswith("It is cancelled") for note in run.notes):
                yield f"{run.id} is {run.state} in the answer to its cancellation, from {told(cancel)}"
            elif run.is_under_way and run.id in finished:
                yield f"{run.id} has finished, though {told(cancel)} had cancelled it"


def refusals_hold(record: Record) -> Iterator[str]:
    """What was refused does not happen later. A batch that goes all the same breaks the rule above."""
    for late in record.all(Late):
        if not late.error:
            yield f"the deletion of {late.target} was refused, and a late copy was granted by {told(late)}"
    shown = {run.name for seen in record.sightings().values() for _, run in seen}
    tries: dict[str, list[Submit]] = {}
    for submit in record.all(Submit):
        for name in shown.intersection(submit.scenarios):
            tries.setdefault(name, []).append(submit)
    for name, submits in tries.items():
        if all(submit.refused for submit in submits):
            yield f"{name} exists, though every submission of it was refused, last by {told(submits[-1])}"


def _must_be_granted(call: Call) -> list[str] | None:
    """While these exist. None for a call that may be refused for other reasons."""
    match call:
        case Submit(valid=True):
            return [call.key]
        case Status():
            return call.targets
        case Cancel():
            return [call.target]
        case Rows(whole=False):
            return [call.run]
    return None


def runs_finish(record: Record) -> Iterator[str]:
    cancelled = {cancel.target for cancel in record.all(Cancel)}
    kept = {fetch.run: fetch.count for fetch in record.all(Rows) if fetch.final and not fetch.error}
    if not any(run.state == "finished" for run in record.final_runs()):
        yield "no run finished"
    for id, seen in record.sightings().items():  # also of those that were deleted
        for call, run in seen:
            if run.state == "failed" or (run.state == "cancelled" and not cancelled & {id, run.batch}):
                yield f"{id} is {run.state} at step {run.saved_step}, from {told(call)}: {run.error}"
                break
    for run in record.final_runs():
        if run.state not in ENDED:
            yield f"{run.id} is {run.state} at step {run.saved_step}: {run.waiting_for}"
        elif run.saved_step is not None and kept.get(run.id) != run.saved_step + 1:
            yield f"{run.id} saved step {run.saved_step}, and has {kept.get(run.id)} rows at the end"
