"""Rules for what must be true once every fault is healed, and the cluster has had time to settle."""

import math
from collections.abc import Iterator

from convoy.checker.events import Delete, Hosts, Inspection, Rows, Status, told
from convoy.checker.record import Record


def brokers_agree(record: Record) -> Iterator[str]:
    """Each broker, asked alone, lists the same runs with the same ends. Those that left are forgotten."""
    yield from (
        finding for look in record.all(Inspection) if look.of == "members" for finding in look.findings
    )
    final = {run.id: (run.state, run.saved_step) for run in record.final_runs()}
    for status in record.all(Status):
        if not status.alone or status.broker in record.leavers():
            continue
        shown = {run.id: (run.state, run.saved_step) for run in status.runs}
        if status.error:
            yield f"no list of runs from {told(status)}: {status.error}"
        elif differing := sorted(id for id in final | shown if final.get(id) != shown.get(id)):
            id = differing[0]
            yield f"{id} is {shown.get(id, 'gone')} from {told(status)}, not {final.get(id, 'gone')}"


def deletions_hold(record: Record) -> Iterator[str]:
    """At once, and at every broker. One without a majority cannot know, and says so with null."""
    deleted = {call.target: call for call in record.all(Delete) if not call.error}
    for status in record.all(Status):
        if status.final or status.alone:
            for batch in sorted({run.batch for run in status.runs} & set(deleted)):
                yield f"{batch} was deleted by {told(deleted[batch])}, and is shown by {told(status)}"
    sightings = record.sightings()
    deleted_s = {
        id: deleted[run.batch].answered_s for id, [(_, run), *_] in sightings.items() if run.batch in deleted
    }
    for id, since_s in deleted_s.items():
        for call, run in sightings[id]:
            if since_s < call.asked_s and (run.state, run.saved_step) != ("stalled", None):
                yield f"{id} is {run.state}, from {told(call)}, and was deleted before that"
                break
    for fetch in record.all(Rows):
        if not fetch.error and deleted_s.get(fetch.run, math.inf) < fetch.asked_s:
            yield f"{fetch.run} has rows, from {told(fetch)}, and was deleted before that"


def hosts_end_empty(record: Record) -> Iterator[str]:
    """Every host is back, and none keeps a place or a fenced copy."""
    for call in record.all(Hosts):
        if call.broker in record.leavers():
            continue
        if call.error:
            yield f"no list of hosts from {told(call)}: {call.error}"
            continue
        for host in record.setup.hosts:
            if host not in call.units:
                yield f"{host} is not connected, from {told(call)}"
            elif call.units[host] and record.setup.began_empty:
                yield f"{host} holds {call.units[host]} units after the last run, from {told(call)}"
