"""Who may see and run a model: on real hosts and brokers, while owners change their files."""

import tomllib

import pytest
import tomli_w
from msgspec.structs import replace
from support import fmus
from support.fleets import convoy
from support.trust import fleet_of, scenario
from support.waiting import until

from convoy.client.api import Client
from convoy.errors import Refused
from convoy.scenario.model.definition import Unit


def host_file(night, host):
    return night.fleet.folder / "nodes" / host / "host.toml"


def edit(night, host, **keys):
    path = host_file(night, host)
    path.write_text(tomli_w.dumps(tomllib.loads(path.read_text()) | keys))


def seen(client, model="ash/plain"):
    return next((each for each in client.models().models if each.model == model), None)


def stranger(night, tmp_path):
    invitation = convoy("invite", "customer", "rival", profile=night.fleet.operator_profile).stdout
    convoy("join", invitation.strip(), "-o", tmp_path / "rival.toml", "--proxy", "")
    return Client(tmp_path / "rival.toml")


def test_the_stricter_host_decides_even_while_it_is_down_or_revoked_until_another_reopens(tmp_path):
    fmus.build("plain", tmp_path / "models" / "ash")
    job = scenario("s", 5, {"a": "ash/plain"})
    with_gain = replace(job, units={"a": Unit("ash/plain", parameters={"gain": 2.0})})
    with (
        fleet_of(tmp_path, {"ash": {"hosts": 2, "scouts": True}}) as night,
        stranger(night, tmp_path) as rival,
    ):
        assert seen(night.client).scouts and not seen(rival)
        edit(night, "ash-1", defaults={"customers": ["*"], "parameters": ["*"]})
        edit(night, "ash-2", defaults={"customers": ["korvath"], "parameters": []}, scouts=False)
        until(lambda: not seen(night.client).scouts)

        def holds():
            assert not seen(rival) and not seen(night.client).parameters
            for client, refused in (rival, job), (night.client, with_gain):
                with pytest.raises(Refused):
                    client.submit(refused)
            assert night.client.wait(night.client.submit(job).batch)[0].state == "finished"

        def check():
            said = convoy("host", "check", "--config", host_file(night, "ash-1"), expect=1).stdout
            return "limited by ash-2: customers is [*] here and [korvath] there" in said and said

        holds()
        assert "open to korvath" in until(check)
        night.fleet.kill("ash", "broker-1")
        night.fleet.start("broker-1")
        until(lambda: seen(night.client))
        assert check()  # with no agent, it asks the brokers
        night.fleet.start("ash-1")
        holds()

        convoy("revoke", "ash", "ash-2", "--force", profile=night.fleet.operator_profile)
        until(lambda: seen(night.client))
        holds()
        assert check()
        convoy("host", "reopen", "plain", "--config", host_file(night, "ash-1"))
        until(lambda: seen(rival) and seen(rival).parameters)
        assert rival.wait(rival.submit(with_gain).batch)[0].state == "finished"


def test_a_change_needs_no_restart_and_ends_the_units_that_it_forbids(tmp_path):
    fmus.build("slow", tmp_path / "models" / "ash")
    with fleet_of(tmp_path, {"ash": {"hosts": 2}}) as night:
        batch = night.client.submit(scenario("s", 1_000_000, {"a": "ash/slow"})).batch
        run = night.until(batch, lambda run: (run.saved_step or 0) > 0)
        other = "ash-2" if run.units["a"].host == "ash-1" else "ash-1"
        edit(night, other, policy={"slow": {"customers": []}})
        run = night.until(batch, lambda run: run.state == "stalled")
        until(lambda: not seen(night.client, "ash/slow"))

        path = host_file(night, other)
        good = path.read_text()
        path.write_text(good.replace("customers = []", "costumers = []"))
        status = night.fleet.folder / "nodes" / other / "data" / "status.json"
        until(lambda: "The policy from before this change still holds" in status.read_text())
        assert not seen(night.client, "ash/slow")

        path.write_text(good.replace("customers = []", "seats = 1"))
        # With one seat, a run saves no row before its last step.
        night.until(batch, lambda now: now.state == "running" and now.computed_step > run.computed_step + 10)
        second = night.client.submit(scenario("t", 5, {"a": "ash/slow"})).batch
        step = night.client.status(batch)[0].computed_step
        night.until(batch, lambda now: now.computed_step > step + 50)
        assert night.client.status(second)[0].state == "queued"
        night.client.cancel(batch)
        assert night.client.wait(second)[0].state == "finished"


def test_a_host_that_starts_again_with_a_laxer_file_replaces_what_it_stated(tmp_path):
    fmus.build("plain", tmp_path / "models" / "ash")
    with fleet_of(tmp_path, {"ash": {}}) as night:
        edit(night, "ash-1", defaults={})
        until(lambda: not seen(night.client))
        said = convoy("host", "check", "--config", host_file(night, "ash-1"), expect=1).stdout
        assert "nobody may use it" in said
        night.fleet.kill("ash-1")
        edit(night, "ash-1", defaults={"customers": ["korvath"]})
        night.fleet.start("ash-1")
        until(lambda: seen(night.client))


def test_a_misspelt_policy_closes_the_model_that_it_seems_meant_for(tmp_path):
    for name in "plain", "plain2":
        fmus.build("plain", tmp_path / "models" / "ash", file_name=name)
    with fleet_of(tmp_path, {"ash": {"policy": {"Plian": {"outputs": ["y"]}}}}) as night:
        assert seen(night.client, "ash/plain2") and not seen(night.client)
        said = convoy("host", "check", "--config", host_file(night, "ash-1"), expect=1).stdout
        assert "did you mean" in said and "open to nobody" in said
        edit(night, "ash-1", policy={"plain": {"outputs": ["y"]}})
        assert len(until(lambda: seen(night.client)).outputs) == 1


def test_more_room_for_text_needs_no_restart(tmp_path):
    fmus.build("echo", tmp_path / "models" / "ash", version=3)
    with fleet_of(tmp_path, {"ash": {}}) as night:
        edit(night, "ash-1", policy={"echo": {"text_bytes": 800}})
        until(lambda: 101 in [each.cells for each in seen(night.client, "ash/echo").outputs])
        assert (
            night.client.wait(night.client.submit(scenario("s", 5, {"a": "ash/echo"})).batch)[0].state
            == "finished"
        )


def test_a_host_that_a_fleet_has_dropped_binds_nobody_and_may_return(tmp_path):
    fmus.build("plain", tmp_path / "models" / "ash")
    for hosts, scouts in (2, False), (1, True), (2, True):
        with fleet_of(tmp_path, {"ash": {"hosts": hosts, "scouts": scouts}}) as night:
            assert (seen(night.client).scouts, len(night.client.hosts())) == (scouts, hosts)


def test_joining_asks_for_customers_and_scouts_before_it_spends_the_invitation(tmp_path):
    models = fmus.build("plain", tmp_path / "models" / "ash").parent
    with fleet_of(tmp_path, {"ash": {}}) as night:
        invitation = convoy("invite", "host", "ash", profile=night.fleet.operator_profile).stdout
    join = "host", "--config", tmp_path / "new" / "host.toml", "--invitation", invitation, "--models", models
    said = convoy(*join, expect=2).stderr
    assert "--customers" in said and "imitate" in said and "--no-scouts" in said and "CPU" in said
    assert "--no-scouts" in convoy(*join, "--customers", "korvath", expect=2).stderr
    assert "not a valid name" in convoy(*join, "--customers", "kor/vath", "--scouts", expect=2).stderr
    assert not (tmp_path / "new").exists()
