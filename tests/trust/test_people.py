"""Viewers, the list of members, and colleagues' batches, through the real commands."""

import json
from typing import get_args

import pytest
from support.fleets import convoy, running
from support.front import OPERATOR, Cluster

from convoy.wire.messages import admin
from convoy.wire.messages import requests as rq
from convoy.wire.trust.identity import Identity

pytestmark = pytest.mark.xdist_group("people")


@pytest.fixture(scope="module")
def night(tmp_path_factory):
    with running(tmp_path_factory.mktemp("night"), "demo", runs=1, steps=20) as night:
        yield night


def operate(night, *arguments, expect=0):
    return convoy(*arguments, profile=night.fleet.operator_profile, expect=expect)


def invite(night, role, company="korvath", uses=1):
    return json.loads(operate(night, "invite", role, company, "--uses", uses, "--json").stdout)


def join(invitation, name, folder, expect=0):
    done = convoy(
        "join", invitation["invitation"], "--name", name, "-o", folder / f"{name}.toml", expect=expect
    )
    return done.stderr if expect else folder / f"{name}.toml"


def listed(night, *company):
    found = json.loads(operate(night, "members", *company, "--json").stdout)
    return {m["name"]: m["role"] for m in found["members"]}, {
        i["id"]: i["uses_left"] for i in found["invitations"]
    }


def test_a_viewer_reads_its_companys_runs_and_changes_nothing(night, tmp_path):
    (run,) = night.client.wait(night.client.submit(night.scenarios))
    viewer, stranger = (
        join(invite(night, "viewer"), "vi", tmp_path),
        join(invite(night, "viewer", "rival"), "wu", tmp_path),
    )
    convoy("results", run.id, "-o", tmp_path / "seen.csv", profile=viewer)
    assert "no run or batch" in convoy("status", run.id, profile=stranger, expect=2).stderr
    for command in (
        ["submit", *night.scenarios],
        ["rerun", run.id],
        ["delete", run.id, "--not-mine"],
        ["cancel", run.id],
    ):
        assert "a viewer can change nothing" in convoy(*command, profile=viewer, expect=2).stderr
    assert "only an operator" in convoy("members", profile=viewer, expect=2).stderr
    operate(night, "revoke", "rival", "--all")
    assert "revoked" in convoy("status", profile=stranger, expect=2).stderr


def test_every_request_is_either_a_change_or_named_as_one_that_only_looks():
    kinds = get_args(admin.AnyRequest)
    assert all(issubclass(kind, rq.Change) != kind.__name__.startswith(("Get", "Check")) for kind in kinds)
    assert "viewer" in Cluster().refusal(admin.SetRetention(1), who=Identity("viewer", "convoy", "vi"))


def test_members_and_invitations_are_listed_until_each_is_withdrawn(night, tmp_path):
    shared, spent = invite(night, "customer", "acme", 3), invite(night, "viewer", "acme")
    ada, _ = join(shared, "ada", tmp_path), join(spent, "bo", tmp_path)
    assert listed(night, "acme") == ({"ada": "customer", "bo": "viewer"}, {shared["id"]: 2})
    assert {host.name for host in night.client.hosts()} <= listed(night)[0].keys()
    assert shared["id"] in operate(night, "members").stdout
    assert "no invitation" in operate(night, "revoke", "--invitation", "i0", expect=2).stderr
    operate(night, "revoke", "--invitation", shared["id"])
    assert "revoked" in join(shared, "cy", tmp_path, expect=2)
    convoy("status", profile=ada)
    operate(night, "revoke", "acme", "bo")
    assert listed(night, "acme") == ({"ada": "customer"}, {})


def test_an_expired_invitation_is_not_open():
    cluster = Cluster()
    cluster.demand(admin.Invite("0" * 64, "host", "ash", cluster.unix_s + 5), who=OPERATOR)
    assert cluster.demand(admin.GetMembers(), who=OPERATOR).invitations
    cluster.run(5)
    assert not cluster.demand(admin.GetMembers(), who=OPERATOR).invitations


def test_deleting_a_colleagues_batch_needs_a_flag(night, tmp_path):
    (run,) = night.client.wait(night.client.submit(night.scenarios))
    colleague = join(invite(night, "customer"), "di", tmp_path)
    for target in run.id, run.batch:
        assert "engineer submitted" in convoy("delete", target, profile=colleague, expect=2).stderr
    convoy("delete", run.batch, "--not-mine", profile=colleague)
    assert "deleted by di" in night.convoy("status", run.batch, expect=2).stderr
