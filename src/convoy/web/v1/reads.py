"""The GETs under /v1. The analyst answers them, with the calls of the Python API."""

import threading
from collections import Counter

from msgspec import Struct

from convoy.client.api import Client
from convoy.client.reports.verdict import RunReport
from convoy.web import downloads
from convoy.web.messages import failure, json_response, read_query, signal_names
from convoy.web.v1 import routes
from convoy.wire.link.http import Response
from convoy.wire.messages.status import ENDED, RunStatus, State

_comparing = threading.Lock()  # one at a time, as each streams two whole results


class Verdict(Struct):
    """`passed` is true if every run has finished and passed its checks."""

    passed: bool
    runs: list[RunReport]


def answer(client: Client, path: str, query: dict[str, str]) -> Response:
    match path.split("/", 3)[2:]:
        case ["batches"]:
            read_query(query, routes.NoQuery)
            return json_response(routes.Batches(client.batches()))
        case ["status", target] if target:
            return json_response(_status(client, target, read_query(query, routes.StatusQuery)))
        case ["report", target] if target:
            format = read_query(query, routes.ReportQuery).format
            report = client.report(target, plots=format == "html")
            if format == "json":
                return json_response(Verdict(report.passed, report.runs))
            return downloads.of_file(format, report.write, lambda _: "report")[0]
        case ["results", run] if run:
            return _results(client, run, read_query(query, routes.ResultQuery))
        case ["compare", run] if run:
            return _comparison(client, client.run(run), read_query(query, routes.CompareQuery))
    return failure(404, "there is no such address; /v1/openapi.json lists them")


def _status(client: Client, target: str, asked: routes.StatusQuery) -> routes.Status:
    reply = client.summary(target) if asked.summary else client.statuses_of([target], brief=asked.brief)
    unlisted = sum((Counter(each.counts) for each in reply.unlisted), Counter[State]())
    states = {*unlisted, *(run.state for run in reply.runs)}
    return routes.Status(states.issubset(ENDED), reply.runs, dict(unlisted), reply.stale)


def _comparison(client: Client, run: RunStatus, asked: routes.CompareQuery) -> Response:
    before = client.run_before(run) if asked.before == "previous" else client.run(asked.before)
    with _comparing:
        (found,) = client.compare(before, run, abs_tol=asked.abs_tol, rel_tol=asked.rel_tol)
    return json_response(found)


def _results(client: Client, run: str, asked: routes.ResultQuery) -> Response:
    signals = signal_names(asked.signals) if asked.signals.startswith("[") else asked.signals
    status, span = client.run(run), {"start_s": asked.start, "stop_s": asked.stop}
    result = client.result(
        status, signals=signals, every=asked.every, partial=asked.partial, inputs=asked.inputs, **span
    )
    response, written = downloads.of_result(result, asked.format, routes.RESULT_BYTES, asked.units)
    response.headers |= {
        "Convoy-Rows": str(written.rows),
        "Convoy-Digest": str(written.digest),
        "Convoy-State": str(written.state),
        "Convoy-Warnings": str(len(written.warnings)),
    }
    return response
