"""A customer's own models follow a `join --move`."""

from types import SimpleNamespace

from cryptography.hazmat.primitives.serialization import Encoding

from convoy.cli.admin import invite
from convoy.client.link.own_host import OwnHost
from convoy.wire.link import enrolment
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity


def test_a_recovered_clusters_profile_has_the_copies_and_so_has_the_old_one(
    tmp_path, monkeypatch
):  # bug 5283
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    ada, folder = Identity("customer", "korvath", "ada"), tmp_path / "ada-credentials"
    old, new = (Authority.create(tmp_path / name) for name in ("old", "new"))
    old.issue(ada, folder)
    (before := OwnHost(SimpleNamespace(credentials=folder))._folder).mkdir(parents=True)
    (before / "mine.fmu").write_text("mine")

    async def move(*_):
        return new.issue(ada, tmp_path / "moved")

    invitation = SimpleNamespace(
        role="customer", brokers={"b": "b:1"}, ca_der=new.ca.public_bytes(Encoding.DER)
    )
    monkeypatch.setattr(enrolment.Invitation, "parse", lambda _: invitation)
    monkeypatch.setattr(enrolment, "move", move)
    invite.join("text", tmp_path / "ada.toml", move=True)
    after = OwnHost(SimpleNamespace(credentials=tmp_path / "moved"))._folder
    assert after != before and [(each / "mine.fmu").read_text() for each in (before, after)] == ["mine"] * 2
