"""The dashboard's questions, by path. Each first asks the cluster, as its user, before it trusts a cache."""

import threading
import time
from functools import partial
from typing import TYPE_CHECKING, Annotated, Any

import msgspec
from msgspec import Meta, Struct

from convoy.client.api import Client
from convoy.client.api.following import unreadable
from convoy.client.base.files import Format
from convoy.client.base.wording import warned
from convoy.client.progress.forecast import forecast, rivals
from convoy.client.progress.pace import Conditions
from convoy.errors import Refused, Unavailable
from convoy.scenario.model import limits
from convoy.text import quoted, suggestion
from convoy.web import downloads, outline
from convoy.web.messages import exact, failure, json_response, read_query, signal_names
from convoy.web.night import Nights
from convoy.web.verdicts import Verdicts
from convoy.wire.formats.cache import Cache
from convoy.wire.formats.records import Job
from convoy.wire.link.http import Response
from convoy.wire.messages.requests import Batches, BrokerList, GetBatches, GetBrokers, Models
from convoy.wire.messages.status import RunStatus

if TYPE_CHECKING:
    from convoy.web.series import Plotter

PLOTTED_SIGNALS = 24
DOWNLOAD_BYTES = 128 << 20  # of values, before they are formatted
_JOBS_BYTES = 32 << 20
_DECODED_TIMES = 4  # a job in memory, against its encoding
_READERS = 3  # plots and downloads that go through rows at once

Step = Annotated[int, Meta(ge=0, le=limits.STEPS)]


class _Target(Struct):
    """A query that names a run or a batch."""

    id: str


class _Pair(_Target):
    """A query that names a run and its baseline."""

    base: str  # a run, or "earlier" for the one that `compare` would take


class _Range(_Target):
    """A query for some signals over some steps."""

    signals: str = "[]"  # a JSON list, since a name may hold any character
    first: Step = 0
    last: Step = limits.STEPS


class _Plot(_Range):
    """A query for a plot."""

    points: Annotated[int, Meta(ge=1, le=4000)] = 1000


class _Download(_Range):
    """A query for a file."""

    format: Format = "parquet"


class Api:
    """Answers the dashboard's requests."""

    def __init__(self) -> None:
        self._nights = Nights()
        self._verdicts = Verdicts()
        self._jobs: Cache[str, Job] = Cache(_JOBS_BYTES)
        self._plotter: Plotter | None = None
        self._readers = threading.Semaphore(_READERS)

    def answer(self, client: Client, path: str, query: dict[str, str]) -> Response:
        document: Any
        match path:
            case "/api/batches":
                document = client.session.ask(GetBatches(), Batches).batches
            case "/api/night":
                document = self._nights.night(client, read_query(query, _Target).id)
            case "/api/load":
                brokers = client.session.ask(GetBrokers(), BrokerList)
                hosts = [] if brokers.stale else client.hosts()
                document = {"hosts": hosts, "brokers": brokers.brokers, "stale": brokers.stale}
            case "/api/run":
                document = self._run(client, _status(client, read_query(query, _Target).id, current=False))
            case "/api/outline":
                status = _status(client, read_query(query, _Target).id)
                document = outline.outline(self._job(client, status).plan)
            case "/api/verdicts":
                runs, tally = self._nights.to_judge(client, read_query(query, _Target).id)
                document = exact(self._verdicts.sheet(client, runs, tally))
            case "/api/verdict":
                document = exact(self._verdict(client, _status(client, read_query(query, _Target).id)))
            case "/api/baseline":
                document, _ = _pair(client, read_query(query, _Pair))
            case "/api/comparison":
                pair = _pair(client, read_query(query, _Pair))
                document = exact(self._verdicts.comparison(client, *pair, self._readers))
            case "/api/series":
                document = exact(self._series(client, read_query(query, _Plot)))
            case "/api/download":
                return self._download(client, read_query(query, _Download))
            case _:
                return failure(404, "there is no such page")
        return json_response(document)

    def _job(self, client: Client, status: RunStatus) -> Job:
        if (job := self._jobs.get(status.id)) is None:
            job = client.job(status.id)
            self._jobs.put(status.id, job, _DECODED_TIMES * len(msgspec.msgpack.encode(job)))
        return job

    def _run(self, client: Client, status: RunStatus) -> dict[str, object]:
        outlook = None
        if status.saved_step is not None:
            measured = all(unit.step_cost_s for unit in status.units.values())
            conditions = Conditions.of(client.hosts(), Models([], {}) if measured else client.models())
            others = rivals(status, lambda batch: self._nights.statuses(client, batch))
            outlook = forecast([self._job(client, status)], [status], conditions, others=others).runs[0]
        remarks = {"warned": warned(status.warnings), "pause": status.pause}
        return {"now": time.time(), "status": status, "forecast": outlook, **remarks}

    def _verdict(self, client: Client, status: RunStatus) -> dict[str, object]:
        (report,) = self._verdicts.report(client, [status]).runs
        outside = self._verdicts.outside(client, report, partial(self._job, client, status))
        return {"report": report, "outside": outside}

    def _series(self, client: Client, asked: _Plot) -> Struct:
        from convoy.scenario.semantics.table_sampling import all_rows  # and with it numpy
        from convoy.web.series import Plotter

        status = _status(client, asked.id)
        if status.served_step is None:
            raise Unavailable(unreadable(status))
        plan, names = self._job(client, status).plan, signal_names(asked.signals)
        if not 1 <= len(names) <= PLOTTED_SIGNALS:
            raise Refused(f"a plot holds 1 to {PLOTTED_SIGNALS} signals")
        known = {signal.name: signal for signal in outline.signals(plan) if signal.cell is not None}
        for name in names:
            if name not in known:
                raise Refused(f"{plan.name} has no numeric signal {quoted(name)}{suggestion(name, known)}")
        last = min(asked.last, plan.steps)
        stride = max(last - asked.first, 0) // asked.points + 1
        steps = range(asked.first, min((last // stride + 1) * stride, status.served_step + 1))
        self._plotter = self._plotter or Plotter()
        with self._readers:
            wanted = [known[name] for name in names]
            return self._plotter.series(
                status.id,
                client.blocks_of(status.id),
                plan.row_cells,
                wanted,
                steps,
                stride,
                partial(all_rows, plan),
            )

    def _download(self, client: Client, asked: _Download) -> Response:
        status = _status(client, asked.id)
        step_s = self._job(client, status).plan.step_s
        start_s, stop_s = asked.first * step_s, asked.last * step_s
        result = client.result(
            status, signals=signal_names(asked.signals), start_s=start_s, stop_s=stop_s, partial=True
        )
        return downloads.of_result(result, asked.format, DOWNLOAD_BYTES)[0]


def _status(client: Client, run: str, current: bool = True) -> RunStatus:
    """Only a `current` one proves that the run still exists, and that its user may still see it."""
    if "-" not in run or not (runs := client.statuses([run], current=current).runs):  # a batch has no dash
        raise Refused(f"there is no run with the id {quoted(run)}")
    return runs[0]


def _pair(client: Client, asked: _Pair) -> tuple[RunStatus, RunStatus]:
    """The baseline, and the run."""
    run = _status(client, asked.id)
    if asked.base != "earlier":
        return _status(client, asked.base), run
    return client.run_before(run), run
