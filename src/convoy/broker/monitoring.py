"""What an operator's tools read: the health check and Prometheus metrics."""

import hmac
from collections import Counter
from collections.abc import Iterator

from prometheus_client import CONTENT_TYPE_LATEST, CollectorRegistry, ProcessCollector, generate_latest
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily, Metric
from prometheus_client.registry import Collector

from convoy.broker.broker import Broker
from convoy.errors import Unavailable
from convoy.wire.link.http import Request, Response
from convoy.wire.trust.handshake import token_sha256
from convoy.wire.trust.identity import Credentials

_HOST_GAUGES = {
    "connected": ("connected", "1 if this broker hears the host"),
    "draining": ("draining", "1 if the host is being emptied"),
    "cores": ("cores", "Cores that the host offers"),
    "busy_cores": ("busy_cores", "Cores that its workers use"),
    "units": ("units", "Units on the host"),
    "round_trip_s": ("round_trip_seconds", "Round trip between this broker and the host"),
}
_HOST_COUNTERS = {
    "step_cpu_s": ("step_cpu_seconds", "CPU spent on real steps"),
    "scout_cpu_s": ("scout_cpu_seconds", "CPU spent on scouts"),
}
_RUNS_A_SLICE = 50


class Monitor(Collector):
    """One broker's /health and /metrics."""

    def __init__(self, broker: Broker, credentials: Credentials) -> None:
        self._credentials = credentials
        self.late_s = 0.0  # summed over ticks
        self.errors = 0
        self._broker = broker
        self._states: Counter[str] = Counter()
        self._stalled: Counter[str] = Counter()
        self._steps_per_s = 0.0
        self._with_runs_and_hosts = False
        self._registry = CollectorRegistry(auto_describe=False)
        self._registry.register(self)
        ProcessCollector(registry=self._registry)

    def health(self) -> Response:
        state = self._broker.health
        return Response(200 if state == "up" else 503, f"{state}\n".encode())

    async def metrics(self, request: Request) -> Response:
        """A coroutine for the broker's own scheduler.

        Without a majority the token may have been replaced, so it opens only the broker's own health.
        """
        cluster = self._broker.cluster
        if (token := request.bearer_token) is None:
            return _unauthorised()
        try:
            await cluster.directory_log.catch_up()
        except Unavailable as error:
            if not self._is_token(token):
                return Response(503, f"This broker cannot check the token: {error}\n".encode())
            return self._page(with_runs_and_hosts=False)
        if not self._is_token(token):
            return _unauthorised()
        states = Counter({"queued": 0, "running": 0, "stalled": 0})
        stalled: Counter[str] = Counter()
        paces: list[float] = []

        def count(run: str) -> None:
            if status := cluster.masters.status(run):
                states[status.state] += 1
                stalled.update(status.waiting_for)
                paces.append(status.steps_per_s or 0.0)

        await cluster.tasks.sliced(list(self._broker.held.led), _RUNS_A_SLICE, count)
        self._states, self._stalled, self._steps_per_s = states, stalled, sum(paces)
        return self._page(with_runs_and_hosts=True)

    def _is_token(self, token: str) -> bool:
        made = self._broker.cluster.directory.metrics_token
        return made is not None and hmac.compare_digest(token_sha256(token), made.token_sha256)

    def _page(self, with_runs_and_hosts: bool) -> Response:
        self._with_runs_and_hosts = with_runs_and_hosts
        return Response(200, generate_latest(self._registry), CONTENT_TYPE_LATEST)

    def collect(self) -> Iterator[Metric]:
        yield from self._health()
        if self._with_runs_and_hosts:
            yield from self._runs_and_hosts()

    def _health(self) -> Iterator[Metric]:
        cluster = self._broker.cluster
        beat = cluster.peers.beats[cluster.name]
        own, root_end = self._credentials.certificate, self._credentials.ca.not_valid_after_utc
        scrubs, damaged = cluster.logs.scrub_counts()
        up = {name: name in cluster.peers.beats for name in cluster.directory.brokers}
        yield _labelled("broker_up", "1 if this broker hears that one", "peer", up)
        slow = {name: each.slow for name, each in cluster.peers.beats.items()}
        yield _labelled("broker_slow", "1 if that one gives way, being slower than the others", "peer", slow)
        for name, text, value in (
            ("caught_up", "1 if it holds all that it should", beat.state == "up"),
            ("disk_failed", "1 if its disk takes no writes", beat.state == "disk failed"),
            ("data_lost", "1 if the brokers have halted for missing data", beat.state == "data lost"),
            ("archive_trouble", "1 if it cannot archive or mend a batch", bool(beat.archive_trouble)),
            ("damaged_records", "Records that wait for repair from a peer", damaged),
            ("disk_free_bytes", "Room for more results", beat.free_bytes),
            ("disk_promised_bytes", "What unended runs may still write", beat.promised_bytes),
            ("logs", "Runs that it holds a replica of", beat.logs),
            ("certificate_expiry_timestamp_seconds", "When its own key expires", own.expires_unix_s),
            ("authority_expiry_timestamp_seconds", "When the root and intermediate do", root_end.timestamp()),
            ("intermediate", "The number of its intermediate", own.number),
        ):
            yield GaugeMetricFamily(f"convoy_{name}", text, value=value)
        yield CounterMetricFamily("convoy_loop_late_seconds", "How late its ticks came", value=self.late_s)
        yield CounterMetricFamily("convoy_internal_errors", "Bugs that it met and logged", value=self.errors)
        yield CounterMetricFamily("convoy_scrubs", "Passes over all its stored records", value=scrubs)

    def _runs_and_hosts(self) -> Iterator[Metric]:
        yield _labelled("runs", "Runs that this broker leads", "state", self._states)
        yield _labelled("stalled_runs", "Of those, how many wait for whom", "waiting_for", self._stalled)
        pace = "Steps saved lately by the runs that it leads"
        yield GaugeMetricFamily("convoy_steps_per_second", pace, value=self._steps_per_s)
        name, labels = "convoy_member_expiry_timestamp_seconds", ["company", "name", "role"]
        expiry = GaugeMetricFamily(name, "When a member's newest key expires", labels=labels)
        for member in self._broker.membership.listing().members:
            if member.expires_at:
                expiry.add_metric([member.company, member.name, member.role], member.expires_at)
        yield expiry
        hosts = self._broker.cluster.masters.hosts.status()
        for family, table in ((GaugeMetricFamily, _HOST_GAUGES), (CounterMetricFamily, _HOST_COUNTERS)):
            for field, (name, text) in table.items():
                metric = family(f"convoy_host_{name}", text, labels=["supplier", "host"])
                for host in hosts:
                    metric.add_metric([host.supplier, host.name], getattr(host, field))
                yield metric


def _unauthorised() -> Response:
    advice = b"Send the token from `convoy broker metrics-token` as a bearer token\n"
    return Response(401, advice, headers={"WWW-Authenticate": "Bearer"})


def _labelled(name: str, text: str, label: str, values: dict[str, int] | dict[str, bool]) -> Metric:
    metric = GaugeMetricFamily(f"convoy_{name}", text, labels=[label])
    for key, value in sorted(values.items()):
        metric.add_metric([key], value)
    return metric
