"""An export leaves a run out only if that run, or every broker, stays out of reach."""

from types import SimpleNamespace

import pytest

from convoy.client.api import exporting
from convoy.client.base.files import Written
from convoy.errors import Unavailable


def status(number, is_out=False):
    name = f"n-{number}"
    return SimpleNamespace(id=name, name=name, batch="n", state="finished", is_out_of_reach=is_out)


class Brokers(exporting.Exporting):
    """The runs in `out` lose their brokers after the first status. `later` has the next answers."""

    def __init__(self, out, later):
        self.session = SimpleNamespace(timeout_s=0.05)
        self.waits, self._out = 0, out
        self._answers = iter([(), *later])

    def statuses(self, *_, **__):
        if (out := next(self._answers, self._out)) is None:
            raise Unavailable("no broker answered")
        return SimpleNamespace(runs=[status(number, number in out) for number in range(20)])

    def result(self, run, **_):
        if run.id in (status(number).id for number in self._out):
            self.waits += 1
            raise Unavailable("its brokers are out")
        return SimpleNamespace(write=lambda *_, **__: Written(run.name, run.id))


@pytest.fixture
def left_out(tmp_path, monkeypatch):
    monkeypatch.setattr(exporting, "JOBS_AT_ONCE", 1)
    monkeypatch.setattr(exporting, "unreadable", lambda run: "its brokers are out")
    monkeypatch.setattr("convoy.client.api.following.POLL_S", 0.001)
    return lambda client: [n for n, each in enumerate(client.export("n", tmp_path / "out")) if each.error]


@pytest.mark.parametrize(
    "later",
    [[None], [None] * 99, [range(20)]],
    ids=["one request fails", "all fail, though rows are served", "one answer reaches no run"],
)
def test_a_bad_status_costs_no_run_that_can_be_read(left_out, later):  # bug 5201
    out = [2, 3, 7, 11, 15]
    assert left_out(Brokers(out, later)) == out


@pytest.mark.parametrize("later", [[], [None] * 99], ids=["the runs' brokers", "all brokers"])
def test_runs_do_not_each_wait_for_brokers_that_are_out(left_out, later):
    client = Brokers(range(5, 20), later)
    assert left_out(client) == [*range(5, 20)]
    assert client.waits <= 3
