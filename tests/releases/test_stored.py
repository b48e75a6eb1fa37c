"""What a release stored opens whole in this code, which carries on with it.

record.py made each archive here with that release's own code. If a test fails, fix the code: an archive
is never made again.
"""

import asyncio
import json
import os
import re
import shutil
import ssl
import tarfile
from contextlib import closing, suppress
from http.client import HTTPSConnection
from pathlib import Path

import msgspec
import pyarrow.parquet
import pytest
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.hazmat.primitives.serialization import Encoding
from support import fmus
from support.fleets import Night
from support.waiting import find

from convoy.broker.cluster import config as broker_config
from convoy.client.api import Client
from convoy.client.link import profile
from convoy.client.results.manifest import MANIFEST_KEY, Manifest
from convoy.errors import Refused
from convoy.fleet import configs, description, provision
from convoy.fleet.fleet import Fleet
from convoy.fleet.layout import read_layout
from convoy.fmi.package.platform import platform_id
from convoy.fmi.run import contained
from convoy.fmi.runner import image
from convoy.host.owner import access_log
from convoy.host.owner import config as host_config
from convoy.host.snapshots.store import Snapshots
from convoy.vault.series import series_name
from convoy.wire.link import enrolment
from convoy.wire.link.route import Route
from convoy.wire.messages import admin
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Certificate, Credentials, Identity
from convoy.wire.trust.key_files import write_key

pytestmark = pytest.mark.xdist_group("releases")
PAUSED = ("paused", "held")  # runs of one batch, from 0.6.0 on


@pytest.fixture(scope="module", params=sorted(Path(__file__).parent.glob("*.tar.xz")), ids=lambda p: p.name)
def archive(request) -> Path:
    return request.param


@pytest.fixture(scope="module")
def release(archive) -> tuple[int, ...]:
    return tuple(map(int, archive.name.split(".")[:3]))


@pytest.fixture
def since_0_6(release):
    if release < (0, 6, 0):
        pytest.skip("this release had no archive, pauses or images")


@pytest.fixture(scope="module")
def stored(archive, tmp_path_factory) -> Path:
    folder = tmp_path_factory.mktemp("stored")
    with tarfile.open(archive) as tar:
        for entry in tar:  # dated today, or the vault would sweep them away as abandoned
            (folder / entry.name).parent.mkdir(parents=True, exist_ok=True)
            (folder / entry.name).write_bytes(tar.extractfile(entry).read())
    return folder


@pytest.fixture(scope="module")
def facts(stored):
    return json.loads((stored / "facts.json").read_text())


def with_keys(stored):
    """The stored folders of credentials, with their keys made again. Before 0.4.0 those were random."""
    keys = [ec.derive_private_key(number, ec.SECP256R1()) for number in range(1, 30)]
    certificates = dict.fromkeys(find(stored, "certificate.pem"), "key.pem")
    for path, name in (certificates | {stored / "fleet/authority/ca.pem": "ca-key.pem"}).items():
        public = x509.load_pem_x509_certificate(path.read_bytes()).public_key()
        for key in filter(lambda key: key.public_key() == public, keys):
            write_key(path.with_name(name), key)
            yield path.parent
    chain = x509.load_pem_x509_certificates(
        (stored / "fleet/profile-credentials/certificate.pem").read_bytes()
    )
    for intermediate in chain[1:]:
        (key,) = filter(lambda key: key.public_key() == intermediate.public_key(), keys)
        write_key(
            stored / "fleet/authority/intermediate-key.pem", key, intermediate.public_bytes(Encoding.PEM)
        )


def use_platform(patch, folder, platform):
    """In all new processes. Runs pin the recording machine's, and the model computes alike on any."""
    (folder / "sitecustomize.py").write_text(
        f"from convoy.fmi.package import platform\nplatform.platform_id = lambda: {platform!r}\n"
    )
    patch.setenv("PYTHONPATH", str(folder), prepend=os.pathsep)


@pytest.fixture(scope="module")
def upgraded(stored, facts):
    """The stored fleet, at new addresses, once all but its paused runs have ended.

    The owners have replaced their models since. The version that the runs pin is left only in ash's vault
    and in the data of birch's host.
    """
    folder, path = stored / "upgraded", stored / "fleet.toml"
    credentials = [each for each in with_keys(stored) if each.is_relative_to(stored / "fleet")]
    for kept in [*stored.glob("fleet/nodes/b*/data"), stored / "fleet/vaults", *credentials]:
        shutil.copytree(kept, folder / kept.relative_to(stored / "fleet"))
    for fmu in stored.glob("models/*/lag.fmu"):
        fmus.pack(fmu, fmus.content_of(fmu) | {"resources/quirk": "nan"})
    provision.plan(description.read(path), path, None).save(folder)
    with pytest.MonkeyPatch.context() as patch:
        use_platform(patch, stored, facts["platform"])
        with Fleet.up(path, folder) as fleet, Client(fleet.profile) as client:
            night = Night(stored, [], fleet, client)
            for run in facts["runs"]:
                if run["name"] not in PAUSED:
                    night.until(run["id"], lambda run: run.ended_at is not None)
            yield night


@pytest.fixture(scope="module")
def paused(upgraded, facts):
    """The statuses of the paused runs, from before they are resumed."""
    return [upgraded.client.run(run["id"]) for run in facts["runs"] if run["name"] in PAUSED]


@pytest.fixture(scope="module")
def night(upgraded, paused):
    """That fleet, once the paused runs have been resumed and have ended too."""
    if paused:
        upgraded.client.resume(paused[0].batch)
    for run in paused:
        upgraded.until(run.id, lambda run: run.ended_at is not None)
    return upgraded


def manifest(stored, name):
    return json.loads((stored / f"{name}.csv.manifest.json").read_text())


def kept(now, before):
    """`now` without the fields that have been added since `before`."""
    if isinstance(now, dict) and isinstance(before, dict):
        return {key: kept(value, before[key]) for key, value in now.items() if key in before}
    if isinstance(now, list) and isinstance(before, list) and len(now) == len(before):
        return list(map(kept, now, before))
    return now


def test_ended_runs_are_as_they_were_and_the_deleted_one_stays_gone(night, facts):
    runs = night.json("status", *dict.fromkeys(run["batch"] for run in facts["runs"]))["runs"]
    assert [run["id"] for run in runs] == [run["id"] for run in facts["runs"]]
    for now, before in zip(runs, facts["runs"], strict=True):
        if before["ended_at"]:
            assert kept(now, before) | {"master": None} == before | {"master": None}
        assert len(night.client.result(now["id"], partial=True).table()) == now["saved_step"] + 1


def without_points(csv):
    """Releases up to 0.7.0 wrote a whole float as an integer."""
    return re.sub(rb"(?<=\d)\.0(?=[,\n])", b"", csv.read_bytes())


def test_a_finished_run_exports_the_same_files(night, stored, facts, tmp_path):
    night.client.export(facts["runs"][0]["id"], tmp_path / "finished.csv")
    assert without_points(tmp_path / "finished.csv") == without_points(stored / "finished.csv")
    before = manifest(stored, "finished")
    assert kept(manifest(tmp_path, "finished"), before) == before
    inside = pyarrow.parquet.read_metadata(stored / "finished.parquet").metadata[MANIFEST_KEY.encode()]
    assert msgspec.json.decode(inside, type=Manifest) == msgspec.convert(before, Manifest)


@pytest.mark.parametrize("name", ["unfinished", "queued"])
def test_an_open_run_finishes_with_the_bits_of_that_releases_reference(night, stored, name):
    assert night.client.result(name).manifest().digest == manifest(stored, name)["digest"]


def test_units_give_new_rows_from_a_stored_snapshot_only_if_it_is_a_pure_image(night, stored, release):
    """Unit `first` has only its own saved states."""
    assert any(stored.glob("fleet/**/snapshots/*/*"))
    from_steps = {
        each.unit: each.from_step * each.is_restore
        for each in reversed(night.client.run("unfinished").recoveries)
    }
    assert from_steps.pop("first") == 0
    images = snapshot_steps(stored, "birch") if release >= (0, 6, 0) else set()  # for a like host alone
    assert from_steps.keys() == {"second", "third"} and {*from_steps.values()} <= {0, *images}


def test_no_stored_snapshot_is_found_unfaithful(night):
    assert "unfaithful" not in str(night.client.run("unfinished").notes)


def snapshot_steps(stored, supplier, series=("*",)):
    files = (path for each in series for path in stored.glob(f"fleet/vaults/{supplier}/*/snapshots/{each}/*"))
    return {int(path.name[:12]) for path in files}


def fetch(stored, supplier, run, to):
    """The step of the newest snapshot that the supplier's host trusts."""
    list(with_keys(stored))
    config = host_config.load(stored / f"fleet/nodes/{supplier}-1/host.toml")
    config = msgspec.structs.replace(config, vault=str(stored / "fleet/vaults" / supplier))

    async def newest():
        with closing(Snapshots(config)) as snapshots:
            for group in range(3):
                file = to.with_name(f"{run['id']}-{group}")  # a fetch that finds none deletes it, later
                if fetched := await snapshots.fetch(run["id"], group, run["steps"], file):
                    file.replace(to)
                    return fetched.step
        return None

    return asyncio.run(newest())


def test_a_stored_saved_state_is_trusted_only_if_it_is_signed(stored, facts, release, tmp_path):
    """Releases before 0.5.0 signed none."""
    (run,) = (run for run in facts["runs"] if run["name"] == "unfinished")
    first_copies = [series_name(f"{run['id']}/{group}") for group in range(3)]
    newest = max(snapshot_steps(stored, "ash", first_copies)) if release >= (0, 5, 0) else None
    assert fetch(stored, "ash", run, tmp_path / "state") == newest


def test_stored_images_are_proven_and_read_whole(since_0_6, stored, facts, tmp_path):
    runs = [run for run in facts["runs"] if run["name"] in ("paused", "unfinished")]
    for run in runs:
        step = fetch(stored, "birch", run, tmp_path / "image")
        contents = image.contents_of(tmp_path / "image")
        assert msgspec.msgpack.decode(contents.note, type=contained._Note).step == step > 0
        assert any(region.pages for region in contents.regions)
        assert b"unit-1/fmu/resources/quirk" in {entry.path for entry in contents.folder}


def test_a_paused_batch_stays_so_and_then_finishes_with_that_releases_bits(
    since_0_6, night, paused, stored, facts
):
    before = [run for run in facts["runs"] if run["name"] in PAUSED]
    assert before[0]["saved_step"] > 0 > before[1]["saved_step"]
    assert [(run.state, run.saved_step) for run in paused] == [
        ("queued", run["saved_step"]) for run in before
    ]
    assert all("engineer has paused its batch" in run.notes[0] for run in paused)
    for name in "early", *PAUSED:
        assert night.client.result(name).manifest().digest == manifest(stored, name)["digest"]


def test_the_ended_batches_that_the_other_tests_read_lie_in_that_releases_archive(
    since_0_6, night, stored, archive
):
    with tarfile.open(archive) as tar:
        files = [Path(name) for name in tar.getnames() if re.match(r"archive/(cluster-\w+/)?b\w+/", name)]
    batches = {night.client.run(name).batch for name in ("finished", "failed", "cancelled")}
    assert {file.parent.name for file in files} == batches
    assert all((stored / file).exists() for file in files)
    assert batches <= {each.id for each in night.client.batches() if each.is_archived and each.has_rows}


def test_a_rerun_gives_the_same_bits(night, stored, facts):
    (run,) = night.client.wait(night.client.rerun(facts["runs"][0]["id"]))
    assert night.client.result(run).manifest().digest == manifest(stored, "finished")["digest"]


def test_a_key_from_before_the_upgrade_names_its_batch(night, stored, archive, facts, release):  # bug 496
    logs = b"".join(path.read_bytes() for path in stored.glob("fleet/nodes/b*/data/**/*") if path.is_file())
    key, *_ = keys = [each.decode() for each in re.findall(rb"\xa3key\xd9 ([0-9a-f]{32})", logs)]
    if archive.name >= "0.6.0.tar.xz":  # its digests are today's, so the same scenarios give the same batch
        files, again = [stored / f"{name}.toml" for name in ("finished", "deleted", "failed")], []
        for key in set(keys):
            with suppress(Refused):  # another batch's
                again.append(night.client.submit(files, key=key).batch)
        assert again == [facts["runs"][0]["batch"]]
        return
    refusal = r"before the upgrade.* see convoy status \w+\. A new key would"
    if release >= (0, 6, 0):  # that recorded who submitted
        refusal = rf"(?=.*batch \w+ of engineer){refusal}"
    with pytest.raises(Refused, match=refusal):
        night.client.submit(stored / "finished.toml", key=key)


def test_invitations_are_still_open_used_or_revoked(night, facts, tmp_path):
    ca_der = Authority.load(night.fleet.folder / "authority").ca.public_bytes(Encoding.DER)

    def join(state):
        invitation = enrolment.Invitation.parse(facts["invitations"][state])
        invitation = msgspec.structs.replace(invitation, brokers=night.fleet.layout.brokers, ca_der=ca_der)
        return asyncio.run(enrolment.join(invitation, "cy", tmp_path / state, Route("")))

    assert join("open").identity == Identity("customer", "open", "cy")
    for state in "used", "revoked":
        with pytest.raises(Refused, match=state):
            join(state)


def test_credentials_still_work_unless_they_were_revoked(night, stored, release):
    if not (stored / "members").exists():
        pytest.skip("this release's keys were not kept")
    for name in "profile-credentials", "operator-credentials", "nodes/ash-1/credentials":
        used, kept = (Credentials.load(fleet / name) for fleet in (night.fleet.folder, stored / "fleet"))
        assert used.certificate.holder == kept.certificate.holder and used.ca == kept.ca

    def batches(member):
        path = stored / f"{member}.toml"
        shutil.copytree(stored / "members" / member, configs.credentials_of(path))
        configs.write_profile(path, night.fleet.layout.brokers, {"proxy": ""})
        with Client(path) as client:
            return client.batches()

    assert batches("ann") == []
    old, new = (Credentials.load(stored / each).certificate for each in ("members/ann", "ann-credentials"))
    assert new.number and new.holder == old.holder
    assert (new.key != old.key) == (release < (0, 6, 0))  # those that the root itself signed are renewed
    # Unlike a glob, a walk passes over the work folders that hosts remove meanwhile.
    files = {name for *_, names in os.walk(night.fleet.folder / "nodes") for name in names}
    assert "ca.pem" in files and "ca-key.pem" not in files
    with pytest.raises(Refused, match="revoked"):
        batches("bob")


def test_the_removed_broker_and_the_metrics_token_are_remembered(night, facts):
    address = night.fleet.layout.brokers["broker-1"]
    with Client(night.fleet.operator_profile) as operator, pytest.raises(Refused, match="was removed"):
        operator.request(admin.AddBroker("broker-4", address, "broker-4"))
    tls = ssl.create_default_context(cafile=night.fleet.folder / "authority/ca.pem")
    connection = HTTPSConnection(address, context=tls)
    connection.request("GET", "/metrics", headers={"Authorization": f"Bearer {facts['metrics_token']}"})
    assert connection.getresponse().status == 200
    connection.close()


def test_configuration_files_certificates_and_audit_logs_are_read(stored, release):
    fleet = stored / "fleet"
    founders = broker_config.load(fleet / "nodes/broker-1/broker.toml").brokers
    addresses = {name: site.address for name, site in founders.items()}
    host = host_config.load(fleet / "nodes/birch-1/host.toml")
    assert addresses == host.brokers
    assert addresses.items() < profile.load(fleet / "profile.toml").brokers.items()
    assert addresses.items() < read_layout(fleet).brokers.items()
    assert host.policy_of("lag").seats == (2 if release < (0, 7, 0) else 4)
    events = {entry["event"] for entry in access_log.entries(host)}
    assert events and "unreadable" not in events
    chain = x509.load_pem_x509_certificates((host.credentials / "certificate.pem").read_bytes())
    der = b"".join(each.public_bytes(Encoding.DER) for each in chain)
    ca = x509.load_pem_x509_certificate((host.credentials / "ca.pem").read_bytes())
    assert Certificate(der, ca).identity == Identity("host", "birch", "birch-1")


def test_a_machine_like_the_recording_one_has_the_same_platform(facts):
    """Or every run that pins it would stall after an upgrade."""
    machine, library, digest = platform_id().split("/")
    then_machine, then_library, then_digest = facts["platform"].split("/")
    assert (machine, library) != (then_machine, then_library) or digest == then_digest
