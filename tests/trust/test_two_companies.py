"""Two customers, each with a supplier of its own: no reply to one side names the other's (bug 2040)."""

import inspect
import json
import re
from collections import defaultdict
from functools import partial
from typing import get_args

import pytest
from msgspec import msgpack, structs
from support import front, toys
from support.front import OPERATOR, Cluster, batch_of
from support.lab import U, Y
from support.restores import cut, reboot
from support.web import Visitor

from convoy.client.api import Client
from convoy.fleet.fleet import Fleet
from convoy.host.owner.config import Policy
from convoy.web import api
from convoy.wire.formats.packed_batch import pack_scenarios, unpack_scenarios
from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.leaving import Leave
from convoy.wire.messages.saved_inputs import AskInputs
from convoy.wire.trust.identity import Identity
from convoy.wire.trust.tokens import token_id


class Side:
    """A customer, its supplier, and all that the brokers have told them."""

    def __init__(self, cluster, company, supplier, digit):
        self.cluster, self.told, self.token = cluster, defaultdict(list), digit * 64
        self.who, self.host = Identity("customer", company, f"{company}-person"), f"{supplier}-1"
        cluster.start_host(self.host, toys.interface(supplier), defaults=Policy(seats=50))
        cluster.hosts[self.host].agent.statement = Statement(1, {"toy": Terms((company,), ("*",))})
        self.scenario = structs.replace(toys.ring([supplier], 20), name=f"{company}-study")
        self.names = [company, supplier, token_id(self.token)]

    def work(self):
        cluster, company = self.cluster, self.who.company
        cluster.demand(admin.SetShare(company, 7), who=OPERATOR)
        cluster.demand(rq.MakeToken(self.token, "read", 1, f"{company}-label"), who=self.who)
        self.run_once()

    def run_once(self):
        (self.run,) = self.cluster.submit([self.scenario], who=self.who)
        self.names.append(batch_of([self.run]))
        while self.cluster.status([self.run], who=self.who)[0].state != "finished":
            assert self.cluster.now_s < 300
            self.cluster.run(0.5)

    def requests(self, about):
        run, batch, packed = about.run, batch_of([about.run]), pack_scenarios([about.scenario])
        return [
            rq.GetStatus(), rq.GetStatus(["last"]), rq.GetStatus([run]), rq.GetStatus([batch], summary=True),
            rq.GetBatches(True), rq.GetModels(), rq.GetHosts(), rq.GetBrokers(survival=True), rq.GetJob(run),
            rq.GetBrokers(current=True), rq.GetRows(run), rq.GetRunIds(batch), rq.GetTable(run, 0),
            rq.GetVerdicts({run: 0}, at_hand=True), rq.GetTicket(), rq.Check(packed, jobs=True),
            rq.Check(pack_scenarios([toys.ring([about.host[:-3]], 5)])), rq.Submit("same", packed),
            rq.Keep(batch), rq.Pause(batch, resumes=True), rq.Cancel(run), rq.Delete(f"{batch}-1"),
            rq.MakeToken(about.token, "read", 1, "again"), rq.RevokeToken(token_id(about.token)[:-1]),
            rq.GetTokens(), admin.GetMembers(), admin.GiveUp([]),
        ]  # fmt: skip

    def ask_everything(self, other):
        cluster = self.cluster
        for who in self.who, structs.replace(self.who, role="viewer"):
            for request in *self.requests(self), *self.requests(other):
                self.note(cluster.ask(request, who=who), request)
        for broker in cluster.live():
            cluster.hosts[self.host].send(broker, AskInputs(self.run, "u0"))
            cluster.hosts[self.host].send(broker, AskInputs(other.run, "u0"))
        cluster.run(2)

    def note(self, message, question=None):
        if isinstance(question, rq.Check | rq.Submit):
            question = unpack_scenarios(question.scenarios).bare_scenario(0)
        self.told[type(message).__name__].append((msgpack.encode(message), repr(question)))

    def heard_of(self, other):
        """A reply may repeat what its own question named."""
        return {
            (kind, name): data
            for kind, messages in self.told.items()
            for data, question in messages
            for name in other.names
            if name.encode() in data and name not in question
        }


def at_rest(cluster, sides):
    pass


def with_a_broker_that_cannot_leave(cluster, sides):
    name = next(name for name in ("b2", "b3") if any(side.run in cluster[name].runs() for side in sides))
    cluster[name].kill()
    cluster.demand(admin.RemoveBroker(name), who=OPERATOR)
    cluster.run(30)
    return rq.GetBrokers()


def in_doubt(cluster, sides):
    cut(cluster, [name for name in cluster.hosts if name != sides[0].host])
    reboot(cluster, list(cluster.machines))
    cluster.run(30)
    cluster.hosts[sides[0].host].send("b1", Leave())
    return rq.GetBrokers()


def halted(cluster, sides):
    for machine in cluster.machines.values():
        machine.logs.was_saved(sides[1].run, (1, 10_000))
    cluster.run(10)
    cluster.hosts[sides[0].host].send("b1", Leave())
    return rq.GetBatches()


@pytest.mark.parametrize("bring_about", [at_rest, with_a_broker_that_cannot_leave, in_doubt, halted])
def test_no_reply_to_a_customer_or_a_host_names_the_other_side(bring_about, monkeypatch):
    cluster = Cluster(hosts=0, replicas=1 if bring_about is with_a_broker_that_cannot_leave else 3)
    sides = Side(cluster, "korvath", "voltcell", "a"), Side(cluster, "rivalmotors", "aquaflux", "b")
    by_host, to_host = {side.host: side for side in sides}, front.Host.from_broker

    def tap(host, broker, message):
        by_host[host.name].note(message, getattr(message, "question", None))
        to_host(host, broker, message)

    monkeypatch.setattr(front.Host, "from_broker", tap)
    cluster.run(6)
    for side in sides:
        side.work()
    if request := bring_about(cluster, sides):  # an operator is told the names
        told = msgpack.encode(cluster.ask(request, who=OPERATOR))
        assert any(name.encode() in told for side in sides for name in side.names[1:]), told
    for side, other in sides, sides[::-1]:
        assert set(map(type, side.requests(other))) >= set(get_args(rq.CustomerRequest))
        side.ask_everything(other)
        assert side.told.keys() >= {"Pulse", "Elsewhere", "Pins", "Receipt", "Reserve", "Tally", "Brokers"}
    assert all(side.heard_of(side) for side in sides)
    assert sides[0].heard_of(sides[1]) | sides[1].heard_of(sides[0]) == {}


def test_no_page_of_the_dashboard_or_of_v1_names_the_other_side(lab):
    for supplier in "voltcell", "aquaflux":
        lab.fmu(f"{supplier}_m", [U, Y], supplier=supplier, step="R[2] += h;")
    lab.up(more='defaults.customers = ["SUPPLIER-buyer"]')
    operator, bases, runs, visitors = ("--profile", Fleet(lab.dir).operator_profile), {}, {}, {}
    for side in "voltcell", "aquaflux":
        invited = json.loads(lab.convoy("invite", "customer", f"{side}-buyer", "--json", *operator).stdout)
        lab.convoy("join", invited["invitation"], "--name", f"{side}-person", "-o", f"{side}.toml")
        with Client(operator[1]) as client:
            client.request(admin.SetShare(f"{side}-buyer", 7))
        with Client(lab.folder / f"{side}.toml") as client:
            scenario = lab.scenario(f"{side}-study", {"a": f"{side}/{side}_m"})
            (bases[side],), (runs[side],) = (client.wait(client.submit([scenario]).batch) for _ in range(2))
        visitors[side] = Visitor(lab.folder / f"{side}.toml").sign_in()
    pages = re.findall(r'case "(/api/\w+)"', inspect.getsource(api))
    for side, other in ("voltcell", "aquaflux"), ("aquaflux", "voltcell"):
        token = lab.convoy("token", "new", side, "--profile", f"{side}.toml").stdout.strip()
        ask = partial(visitors[side].request, headers={"Authorization": f"Bearer {token}"})
        routes, own = json.loads(ask("/v1/openapi.json").body)["paths"], runs[side]
        answered = set()
        for target in own.id, own.batch, runs[other].id, runs[other].batch:
            replies = {path: ask(path, id=target, base=bases[side].id, signals='["a.y"]') for path in pages}
            replies |= {path: ask(path.format(id=target)) for path in (*routes, "/api/session", "/health")}
            for path, reply in replies.items():
                text = reply.body + bytes(reply.headers)
                assert other.encode() not in text, path
                if target.startswith(own.batch):
                    assert runs[other].batch.encode() not in text, path
                    answered |= {path} if reply.status == 200 else set()
        assert answered == replies.keys() and len(pages) > 10
        assert ask("/metrics").status == 401  # its own token is the operator's, and it names all companies
