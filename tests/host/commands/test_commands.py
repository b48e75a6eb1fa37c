"""What a supplier types: host.toml, joining, check, status, drain, audit and qualify."""

import asyncio
import json
import os
import subprocess
import sys
import threading
import time
from typing import Any

import pytest
from cryptography.hazmat.primitives.serialization import Encoding
from support.fmus import build as build_quirk
from support.net import Keys, Recorder

from convoy.cli.main import main
from convoy.errors import Refused, Unavailable
from convoy.examples.build import build
from convoy.host.commands import check, leaving
from convoy.host.commands.joining import Answers, join
from convoy.host.links.brokers import BrokerBook, BrokerFile
from convoy.host.owner import config, status_file
from convoy.host.owner.access_log import AccessLog
from convoy.wire.link.enrolment import Invitation
from convoy.wire.link.server import listen
from convoy.wire.messages.access_policy import Terms
from convoy.wire.messages.hosting import Brokers
from convoy.wire.trust.revocation import Holder

HOST_TOML = """
name = "voltcell-1"
supplier = "voltcell"
data = "data"
credentials = "voltcell-1"
models = "models"
{}
[brokers]
broker-1 = "127.0.0.1:1"
"""


@pytest.fixture(scope="module")
def fmus():
    return build(["lag2", "bms"])


@pytest.fixture
def write(tmp_path, monkeypatch):
    def write(extra=""):
        (tmp_path / "host.toml").write_text(HOST_TOML.format(extra))
        return config.load(tmp_path / "host.toml")

    monkeypatch.chdir(tmp_path)
    (tmp_path / "models").mkdir()
    (tmp_path / "data").mkdir()
    return write


@pytest.fixture
def convoy(capsys):
    def run(*words):
        with pytest.raises(SystemExit) as end:
            main(words)
        printed = capsys.readouterr()
        return end.value.code, printed.out + printed.err

    return run


def test_paths_are_relative_to_the_file_and_the_defaults_are_closed(write, tmp_path):
    settings = write('vault = "shared"')
    assert (settings.models, settings.vault) == (tmp_path / "models", str(tmp_path / "shared"))
    assert not settings.scouts and not settings.exact_state
    assert write().vault == str(tmp_path / "data" / "vault")


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("scout = true", 'did you mean "scouts"'),
        ("cores = 0", "cores"),
        ("link_mbit_s = nan", "link_mbit_s"),
        ('exact_state = "cells"', "exact_state"),
        ('vault = "gs://bucket"', "s3://BUCKET"),
        ('vault = "s3://bucket"', "needs access_key_id"),
        ('s3.endpoint = "minio:9000"', "s3.endpoint"),
        ('mask_cpu_features = ["FMA:glibc.malloc.check=3"]', "mask_cpu_features"),
        ('policy.cells.customer = ["korvath"]', 'did you mean "customers"'),
        ("policy.cells.seats = -1", "policy.cells.seats"),
    ],
)
def test_a_mistake_is_refused_with_its_file_and_key(write, monkeypatch, line, message):
    monkeypatch.delenv("AWS_ACCESS_KEY_ID", raising=False)
    with pytest.raises(Refused, match=f"host.toml.*{message}"):
        write(line)


def test_one_command_joins_and_may_be_repeated(tmp_path, fmus):
    keys, path, models = Keys(tmp_path / "cluster"), tmp_path / "site" / "host.toml", tmp_path / "fmus"
    models.mkdir()
    (models / "lag.fmu").write_bytes(fmus["lag2"])
    spent, policy = [], {"customers": ["korvath, acme"], "scouts": True, "broker_networks": ["127.0.0.1"]}

    async def redeem(applicant):
        if spent:
            raise Refused("the invitation is used up")
        spent.append(applicant)
        return Holder("host", "voltcell", applicant.name, applicant.key_sha256, 0.0, applicant.token_sha256)

    async def main():
        credentials = keys.issue("broker", "broker-1")
        server = await listen(
            "127.0.0.1:0", credentials, lambda _: (Recorder(), Any), authority=keys.authority, redeem=redeem
        )
        other = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
        brokers = {"broker-1": server.address, "no-broker": f"127.0.0.1:{other.sockets[0].getsockname()[1]}"}
        unlisted = await asyncio.start_server(lambda *_: spent.append("dialled"), "127.0.0.2", 0)
        brokers = {"unlisted": f"127.0.0.2:{unlisted.sockets[0].getsockname()[1]}"} | brokers
        text = Invitation(
            "host", "voltcell", "token", time.time() + 60, brokers, credentials.ca.public_bytes(Encoding.DER)
        ).text()
        with pytest.raises(Refused, match="not a folder"):
            await join(text, Answers(tmp_path / "typo", **policy), path)
        assert not spent and not path.exists()
        for _ in range(2):
            await join(text, Answers(models, **policy), path)
        with pytest.raises(Refused, match="another models"):
            await join(text, Answers(tmp_path), path)
        with pytest.raises(Refused, match="another policy"):
            await join(text, Answers(customers=["korvath"]), path)
        assert config.load(path).terms_of("lag") == Terms(("acme", "korvath"), scouts=True)
        assert config.load(path).brokers == {"broker-1": server.address}
        found = [finding async for finding in check.findings(config.load(path))]
        server.close()
        other.close()
        unlisted.close()
        assert "dialled" not in spent
        return {finding.subject for finding in found if finding.verdict == "ok"}

    passed = asyncio.run(main()) - {"instances"}  # which depends on the machine
    assert passed == {"credentials", "proxy", "broker-1", "vault", "audit log", "lag"}
    assert path.stat().st_mode & 0o077 == 0


def test_check_names_each_problem(write, convoy, tmp_path, fmus):
    write('scouts = ["lga"]\nexact_state = true\npolicy.lag.parameters = ["x1"]\naudit = "host.toml/audit"')
    Keys(tmp_path).issue("host", "voltcell-1", "voltcell")
    for name, data in {"lag": fmus["lag2"], "bms": fmus["bms"], "junk": b"junk"}.items():
        (tmp_path / "models" / f"{name}.fmu").write_bytes(data)
    status, text = convoy("host", "check")
    assert status == 1
    for words in (
        "connection was refused",
        "junk: it is not",
        'mean "lag"',
        '"x1"',
        "bms: exact_state is ignored",
        "audit cannot be written",
        "it is not shared, so if this host dies",
        "recovers from images",
    ):
        assert words in text


@pytest.mark.parametrize("sign", ["voltcell-1", "data/status.json"])
def test_check_makes_no_vault_that_the_agents_user_could_not_use(write, convoy, tmp_path, monkeypatch, sign):
    write('vault = "vault"')
    Keys(tmp_path).issue("host", "voltcell-1", "voltcell")
    (tmp_path / sign).touch()
    if os.geteuid():
        monkeypatch.setattr(os, "geteuid", lambda: 0)
    else:
        os.chown(tmp_path / sign, 65534, -1)
    status, text = convoy("host", "check")
    assert not (tmp_path / "vault").exists()
    assert status == 2 and f"sudo -u '#{(tmp_path / sign).stat().st_uid}'" in text
    if sign == "voltcell-1":  # nor does a drain make the agent's data
        (tmp_path / "data").rmdir()
        assert convoy("host", "drain", "--timeout", "0")[0] == 2 and not (tmp_path / "data").exists()


def test_another_hosts_credentials_are_refused_at_the_start(write, convoy, tmp_path):
    write()
    Keys(tmp_path).issue("host", "voltcell-1", "driveline")
    status, text = convoy("host")
    assert status == 2 and "of driveline, not of" in text


def test_check_does_not_dial_while_the_agent_runs(write, tmp_path):
    settings = write()
    Keys(tmp_path).issue("host", "voltcell-1", "voltcell")
    status_file.write(
        settings, status_file.Report(pid=os.getpid(), units=0, draining=False, brokers={"broker-1": None})
    )
    assert asyncio.run(check.network(settings, []))[-1] == ("ok", "broker-1", "the agent is connected")


def test_check_and_leave_dial_the_learnt_brokers_that_the_agent_may(write, tmp_path, monkeypatch):  # bug 5866
    settings, vetted = write(), {}
    Keys(tmp_path).issue("host", "voltcell-1", "voltcell")
    book = BrokerBook(settings.brokers)
    file = BrokerFile(book, settings.load_credentials())
    book.hear("new", Brokers((0, 1, 1), {"new": "new:1"}, True))
    asyncio.run(file.save())

    async def dial(name, *rest):
        vetted[name] = rest[-1].vet is not None
        raise Unavailable(f"{name} is down")

    monkeypatch.setattr(check, "dial", dial)
    monkeypatch.setattr(leaving, "dial", dial)
    verdicts = {each.subject: each.verdict for each in asyncio.run(check.network(settings, []))}
    assert (verdicts["broker-1"], verdicts["new"]) == ("note", "problem")
    assert (vetted.pop("broker-1"), vetted.pop("new")) == (False, True)
    with pytest.raises(Unavailable, match="new is down"):
        asyncio.run(leaving.leave(settings))
    assert vetted == {"broker-1": False, "new": True}


def test_status_shows_scout_cpu_and_knows_a_dead_agent(write, convoy):
    settings = write()
    assert convoy("host", "status") == (
        1,
        "the agent of voltcell-1 is not running; start it with `convoy host`\n",
    )
    status_file.write(
        settings, status_file.Report(pid=os.getpid(), units=7, draining=False, scout_cpu_s=12.5)
    )
    assert "12.5 s in scouts" in convoy("host", "--config", "host.toml", "status")[1]
    assert json.loads(convoy("host", "status", "--json")[1])["units"] == 7
    status_file.write(settings, status_file.Report(pid=os.getpid(), units=7, draining=False, written_at=0))
    assert convoy("host", "status")[0] == 1


def test_drain_waits_until_the_agent_has_seen_the_order_and_is_empty(write, convoy):
    settings = write()
    status_file.write(settings, status_file.Report(pid=os.getpid(), units=0, draining=False))
    assert convoy("host", "drain", "--timeout", "0")[0] == 1
    status_file.write(settings, status_file.Report(pid=os.getpid(), units=2, draining=True))
    assert convoy("host", "drain", "--timeout", "0")[0] == 1
    threading.Timer(
        0.3, status_file.write, [settings, status_file.Report(pid=os.getpid(), units=0, draining=True)]
    ).start()
    assert convoy("host", "drain")[0] == 0
    status_file.write(settings, status_file.Report(pid=os.getpid(), units=2, draining=True, spare_units=2))
    assert convoy("host", "drain", "--timeout", "0")[0] == 0
    assert status_file.drain_file(settings).exists()
    assert convoy("host", "undrain")[0] == 0
    assert not status_file.drain_file(settings).exists()


def test_a_reference_leads_to_the_details_which_stay_text(write, convoy, tmp_path):
    audit = AccessLog(write())
    audit.record("started", customer="korvath", run="b1-0", models=["cells"])
    reference = audit.record(
        "failed", customer="rival", run="b2-0\x1b[2J", log="cell.r0 < 0\n\x1b[31mgiving up"
    )
    audit.close()
    with next((write().credentials / "audit").iterdir()).open("a") as file:
        file.write('{"torn')
    status, text = convoy("host", "audit", reference)
    assert status == 0 and "cell.r0 < 0" in text and "korvath" not in text and "\x1b" not in text
    (entry,) = json.loads(convoy("host", "audit", "cells", "--json")[1])["entries"]
    assert entry["customer"] == "korvath"
    assert convoy("host", "audit", "voltcell-2-0123456789")[0] == 1


def test_qualify_offers_the_line_only_for_a_model_that_restores(convoy, tmp_path, fmus):
    for name, data in fmus.items():
        (tmp_path / f"{name}.fmu").write_bytes(data)
    status, text = convoy("qualify", str(tmp_path / "lag2.fmu"), "--steps", "100")
    assert status == 0 and 'exact_state = ["lag2"]' in text
    assert ("recovers from images" in text) != ("recovers by replay" in text)  # bug 4613
    status, text = convoy("qualify", str(tmp_path / "bms.fmu"), "--steps", "100")
    assert status == 0 and "exact_state = " not in text and "replay" in text
    assert convoy("qualify", str(tmp_path / "missing.fmu"))[0] == 2


@pytest.mark.parametrize(
    ("quirk", "status", "words"),
    [("restores_wrongly", 0, "Leave it out"), ("unrepeatable", 1, "are refused"), ("crash", 1, "crashed")],
)
def test_qualify_and_check_expose_a_faulty_model(write, convoy, tmp_path, quirk, status, words):
    settings = write("exact_state = true")
    found, text = convoy("qualify", str(build_quirk(quirk, settings.models)), "--steps", "100")
    assert found == status and words in text and "exact_state = " not in text
    findings = asyncio.run(check.models(settings))
    assert {finding.verdict for finding in findings} != {"ok"}
    assert not any("from snapshots" in finding.text for finding in findings)


def test_masking_takes_features_out_of_the_platform():
    code = (
        "import sys; from convoy.host.owner.cpu_mask import restart_masked; restart_masked(sys.argv[1:]);"
        "from convoy.fmi.package.platform import platform_id; print(platform_id())"
    )
    plain, masked = (
        subprocess.run(
            [sys.executable, "-c", code, *features], capture_output=True, text=True, check=True
        ).stdout
        for features in ([], ["fma", "AVX2"])
    )
    if "+fma" not in plain:
        pytest.skip("this CPU has no FMA to mask")
    assert "+fma" not in masked.replace("+fma4", "") and "+avx2" not in masked


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost", "127.1", "[::ffff:127.0.0.1]"])
def test_a_join_greets_no_local_service_that_an_invitation_names(tmp_path, host):  # bug 234
    greeted, keys = [], Keys(tmp_path / "cluster")

    def serve(_, writer):
        greeted.append(True)
        writer.close()

    async def main():
        async with await asyncio.start_server(serve, "127.0.0.1", 0) as service:
            brokers = {"broker-1": f"{host}:{service.sockets[0].getsockname()[1]}"}
            ca = keys.authority.ca.public_bytes(Encoding.DER)
            text = Invitation("host", "voltcell", "token", time.time() + 60, brokers, ca).text()
            with pytest.raises(Refused, match="add --broker-network"):
                await join(text, Answers(tmp_path, customers=["acme"], scouts=False), tmp_path / "host.toml")

    asyncio.run(main())
    assert not greeted
