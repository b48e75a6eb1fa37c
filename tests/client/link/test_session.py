"""The client against scripted brokers, over real links."""

import asyncio
import multiprocessing
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest
import tomli_w
from support.client import status_of
from support.net import Keys, Recorder

from convoy import Client
from convoy.errors import ConvoyError, Refused, Unavailable
from convoy.scenario.model.definition import Scenario, Unit
from convoy.wire.link.server import listen
from convoy.wire.messages import admin, requests

SCENARIO = Scenario("run", "test", 0.1, 1.0, {"u": Unit("acme/m")})


class Scripted(Recorder):
    """A broker with a loop of its own. `answer` gives a reply, or None for none."""

    def __init__(self, credentials, answer):
        super().__init__()
        self.answer = answer
        self.tickets = 0
        self.thaw = threading.Event()
        self._loop = asyncio.new_event_loop()
        starting = listen("127.0.0.1:0", credentials, lambda peer: (self, admin.AnyRequest | requests.Shown))
        self.server = self._loop.run_until_complete(starting)
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def received(self, link, message):
        if isinstance(message, requests.Shown):
            return
        if isinstance(message, requests.GetTicket):
            self.tickets += 1
            link.send(requests.Issued(requests.Ticket(f"{id(self)}-{self.tickets}", 0), id=message.id))
            return
        super().received(link, message)
        if reply := self.answer(self, link, message):
            reply.id = message.id
            link.send(reply)

    def close(self):
        self.thaw.set()
        self._loop.call_soon_threadsafe(self.server.close)
        self._loop.call_soon_threadsafe(self._loop.call_later, 0.05, self._loop.stop)
        self._thread.join()
        self._loop.close()


class Cluster(ExitStack):
    def __init__(self, folder):
        super().__init__()
        self.keys = Keys(folder)
        self.keys.issue("customer", "me")
        self.addresses = {}

    def broker(self, answer):
        name = f"broker-{len(self.addresses) + 1}"
        broker = Scripted(self.keys.issue("broker", name), answer)
        self.callback(broker.close)
        self.addresses[name] = broker.server.address
        return broker

    def absent(self, silent):
        """A port of ours that refuses connections, or takes them and says nothing."""
        port = self.enter_context(socket.socket())
        port.bind(("127.0.0.1", 0))
        if silent:
            port.listen()
        self.addresses[f"broker-{len(self.addresses) + 1}"] = f"127.0.0.1:{port.getsockname()[1]}"

    def client(self, timeout_s=60, credentials="me"):
        profile = self.keys.folder / "profile.toml"
        profile.write_text(
            tomli_w.dumps({"credentials": credentials, "proxy": "", "brokers": self.addresses})
        )
        return self.enter_context(Client(profile, timeout_s))


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.setattr("random.shuffle", lambda brokers: None)  # ask in the profile's order
    with Cluster(tmp_path) as cluster:
        yield cluster


def statuses(*runs):
    return lambda *_: requests.Statuses(list(runs))


def test_dead_and_silent_brokers_are_passed_without_waiting_for_them(cluster, monkeypatch):
    monkeypatch.setattr("convoy.wire.link.dialer.HANDSHAKE_LIMIT_S", 3600)
    cluster.absent(silent=True)
    cluster.absent(silent=False)
    cluster.absent(silent=True)
    cluster.broker(statuses(status_of()))
    assert cluster.client().status() == [status_of()]


@pytest.mark.parametrize(
    "mishap",
    [
        lambda broker, link, _: link.close(),
        lambda broker, link, _: broker.thaw.wait() and None,
        lambda *_: requests.Failure("no majority", refused=False),
    ],
    ids=["dies", "freezes", "fails"],
)
def test_a_submission_goes_to_the_next_broker_with_the_same_key_and_ticket(cluster, monkeypatch, mishap):
    monkeypatch.setattr("convoy.wire.link.dialer.SILENCE_LIMIT_S", 3600)
    monkeypatch.setattr("convoy.client.link.session._DIAL_STAGGER_S", 60)
    first = cluster.broker(mishap)
    second = cluster.broker(lambda *_: requests.Submitted("b1", [], []))
    assert cluster.client().submit(SCENARIO).batch == "b1"
    assert {request.key for request in first.messages} == {second.messages[0].key}
    assert {request.ticket for request in first.messages} == {second.messages[0].ticket} != {None}


def test_brokers_that_keep_failing_do_not_keep_a_sound_one_from_being_asked(cluster, monkeypatch):  # bug 3442
    monkeypatch.setattr("convoy.client.link.session._RETRY_S", 0)  # as if each rested while another failed
    for _ in range(3):
        cluster.broker(lambda *_: requests.Failure("no majority", refused=False))
    cluster.absent(silent=False)
    cluster.broker(statuses(status_of()))
    assert cluster.client(timeout_s=20).status() == [status_of()]


@pytest.mark.xfail(strict=True, raises=Unavailable, reason="bug 3442: they are asked one at a time")
def test_many_cut_off_brokers_in_a_row_do_not_use_up_the_timeout(cluster, monkeypatch):
    def fail_slowly(broker, link, request):
        failure = requests.Failure("no majority", refused=False, id=request.id)
        asyncio.get_running_loop().call_later(0.3, link.send, failure)

    monkeypatch.setattr("convoy.client.link.session._DIAL_STAGGER_S", 60)
    for _ in range(4):
        cluster.broker(fail_slowly)
    cluster.broker(statuses(status_of()))
    assert cluster.client(timeout_s=1).status() == [status_of()]


@pytest.mark.parametrize("has_quick_peer", [True, False])
def test_a_slow_broker_is_asked_again_only_if_no_other_answers(cluster, monkeypatch, has_quick_peer):
    def decline(broker, link, request):
        return requests.Failure("slow", refused=False) if request.has_choice else requests.Statuses([])

    monkeypatch.setattr("convoy.client.link.session._DIAL_STAGGER_S", 60)
    monkeypatch.setattr("convoy.client.link.session._RETRY_S", 60 * has_quick_peer)
    cluster.broker(decline)
    cluster.broker(statuses(status_of())) if has_quick_peer else cluster.absent(silent=False)
    assert cluster.client().status() == [status_of()] * has_quick_peer


def test_a_void_ticket_is_replaced(cluster):
    replies = [requests.Void(), requests.Done("deleted")]
    broker = cluster.broker(lambda *_: replies.pop(0))
    assert cluster.client().delete("b1") == "deleted"
    assert len({request.ticket for request in broker.messages}) == 2


def test_an_unanswered_change_is_not_called_undone(cluster):
    cluster.broker(lambda *_: requests.Failure("no majority", refused=False))
    client = cluster.client()
    client.request(requests.GetTicket())  # dialling must not use up the short timeout
    client.session.timeout_s = 0.5
    with pytest.raises(Unavailable, match="may have taken effect"):
        client.delete("b1")


def test_a_refusal_is_final(cluster):
    broker = cluster.broker(lambda *_: requests.Failure("night.toml: no", refused=True))
    with pytest.raises(Refused, match=r"night\.toml: no"):
        cluster.client().submit(SCENARIO)
    assert len(broker.messages) == 1


def test_with_no_answer_the_error_names_every_broker_and_the_key(cluster):
    cluster.absent(silent=False)
    cluster.absent(silent=True)
    with pytest.raises(Unavailable, match=r"(?s)did not answer.*broker-1.*refused.*broker-2.*key mine"):
        cluster.client(timeout_s=0.5).submit(SCENARIO, key="mine")


def test_another_clusters_credentials_are_refused(cluster, tmp_path):
    cluster.broker(statuses())
    Keys(tmp_path / "other").issue("customer", "me")
    with pytest.raises(Refused, match="another cluster"):
        cluster.client(credentials="other/me").status()


def test_a_broker_without_a_majority_does_not_have_the_last_word(cluster, monkeypatch):
    monkeypatch.setattr("convoy.client.link.session._SECOND_OPINION_S", 60)
    cluster.broker(statuses(status_of(state="stalled", saved_step=None)))
    cluster.broker(statuses(status_of(state="running", saved_step=7)))
    assert cluster.client().status("b1")[0].saved_step == 7


@pytest.mark.parametrize("silent", [False, True])
def test_it_does_when_no_other_answers(cluster, silent):
    cluster.broker(statuses(status_of(state="stalled", saved_step=None)))
    cluster.absent(silent)
    assert cluster.client().status("b1")[0].state == "stalled"


def test_waiting_outlasts_an_outage_and_asks_only_for_open_runs(cluster):
    done, going = status_of(id="b1-0"), status_of(id="b1-1", state="running")
    outage = [requests.Failure("restarting", refused=False) for _ in range(6)]
    replies = [requests.Statuses([done, going]), *outage, requests.Statuses([status_of(id="b1-1")])]
    broker = cluster.broker(lambda *_: replies.pop(0))
    client = cluster.client()
    updates = client.watch("b1")
    assert next(updates) == [done, going]
    client.session.timeout_s = 0.3
    assert [run.state for run in next(updates)] == ["finished", "finished"]
    assert broker.messages[-1].targets == ["b1-1"]
    assert next(updates, None) is None


def test_it_works_inside_a_running_event_loop_until_closed(cluster):
    cluster.broker(statuses(status_of()))

    async def notebook_cell():
        with cluster.client() as client:
            assert client.run("b1-0").name == "run"
        with pytest.raises(ConvoyError, match="closed"):
            client.status()

    asyncio.run(notebook_cell())


@pytest.mark.filterwarnings("ignore:.*multi-threaded:DeprecationWarning")
def test_a_forked_process_makes_links_of_its_own(cluster):  # bug 495
    cluster.broker(statuses(status_of()))
    client = cluster.client()

    def ask_and_close():
        with client:
            assert client.status() == [status_of()]

    assert client.status() == [status_of()]
    child = multiprocessing.get_context("fork").Process(target=ask_and_close)
    child.start()
    cluster.callback(child.kill)
    child.join(30)
    assert child.exitcode == 0
    assert client.status() == [status_of()]


def test_closing_ends_another_threads_call(cluster):  # bug 495
    asked = threading.Event()
    cluster.broker(lambda *_: asked.set())
    client = cluster.client()
    with ThreadPoolExecutor() as pool:
        call = pool.submit(client.submit, [SCENARIO])
        assert asked.wait(30)
        client.close()
        with pytest.raises(Unavailable, match="closed\nThe request may have taken effect"):
            call.result()
