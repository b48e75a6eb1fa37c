"""From an invitation to a revocation, with the real commands, behind the proxies that companies run."""

import subprocess
import sys
from types import SimpleNamespace

import psutil
import pytest
from msgspec.structs import replace
from support import fmus
from support.fleets import convoy
from support.trust import fleet_of, scenario
from support.waiting import until
from wire.link.test_proxies import USER, mitmproxy, squid  # noqa: F401

from convoy.scenario.model.definition import Unit


@pytest.fixture
def night(tmp_path):
    fmus.build("plain", tmp_path / "models" / "birch")
    with fleet_of(tmp_path, {"birch": {}}) as night:
        yield night


@pytest.fixture
def keys(night):
    """Whose authority mitmproxy trusts."""
    return SimpleNamespace(folder=night.fleet.folder)


@pytest.mark.parametrize("kind", ["squid", "mitmproxy"])
def test_it_joins_serves_changes_a_model_and_is_revoked(night, tmp_path, kind, request):
    found = request.getfixturevalue(kind)
    proxy, options = (
        (f"http://{USER}@{found}", []) if kind == "squid" else (found[0], ["--ca-file", found[1]])
    )
    operator, config = night.fleet.operator_profile, tmp_path / "site" / "host.toml"
    fmu = fmus.build("plain", tmp_path / "fmus", file_name="lag")
    fmu.with_name("broken.fmu").write_bytes(fmu.read_bytes()[:500])
    invitation = convoy("invite", "host", "ash", profile=operator).stdout
    options += ["--proxy", proxy]  # HTTPS_PROXY does not hold for a fleet's loopback addresses

    def versions():
        return [model.sha256 for model in night.client.models().models if model.model == "ash/lag"]

    def outcome(version):
        pinned = replace(scenario("s", 20, {}), units={"a": Unit("ash/lag", version=version)})
        return night.client.wait(night.client.submit(pinned).batch)[0].state

    options += ["--customers", "korvath", "--no-scouts", "--broker-network", "127.0.0.0/8"]
    command = [sys.executable, "-m", "convoy", "host", "--config", config, "--name", "ash-1", *options]
    with subprocess.Popen([*command, "--invitation", invitation, "--models", fmu.parent]) as agent:
        try:
            (first,) = until(lambda: agent.poll() or versions())
            assert invitation not in psutil.Process(agent.pid).cmdline()
            said = convoy("host", "check", "--config", config, expect=1).stdout
            problems = [line for line in said.splitlines() if line.startswith("problem")]
            assert len(problems) == 1 and "broken" in problems[0]
            assert "proxy: through" in said and "p%40ss" not in said
            assert outcome(None) == "finished"

            fmus.build("error", fmu.parent, file_name="lag")
            until(lambda: versions()[0] != first)
            assert (outcome(None), outcome(first[:12])) == ("failed", "finished")

            convoy("revoke", "ash", "ash-1", profile=operator)
            until(lambda: "were revoked" in convoy("host", "status", "--config", config).stdout)
        finally:
            agent.terminate()
    config.write_text(config.read_text().replace("p%40ss", "guess"))
    assert "the proxy wants a valid user" in convoy("host", "check", "--config", config, expect=1).stdout
