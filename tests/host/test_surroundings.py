"""Hosts that one fault could hit together announce a common id, and nothing more."""

from convoy.fmi.sandbox import mounts
from convoy.host.base import surroundings


def announced(monkeypatch, tmp_path, boot, kind, supplier="ash"):
    (tmp_path / "boot").write_text(boot)
    listed = [mounts.Mount("", "/", *each) for each in [("/", "ext4"), ("/srv", "ext4"), ("/srv", kind)]]
    monkeypatch.setattr(surroundings, "_BOOT_ID", tmp_path / "boot")
    monkeypatch.setattr(mounts, "of", lambda process: listed)
    return set(surroundings.of(supplier, "/srv/convoy/work"))


def test_hosts_have_an_id_in_common_only_on_one_machine_or_on_network_disks(monkeypatch, tmp_path):
    def share(one, other):
        return bool(announced(monkeypatch, tmp_path, *one) & announced(monkeypatch, tmp_path, *other))

    assert share(("1", "xfs"), ("1", "nfs4"))
    assert share(("1", "cifs"), ("2", "nfs4"))
    assert not share(("1", "xfs"), ("2", "xfs"))
    assert not share(("1", "xfs"), ("2", "nfs4"))
    assert not share(("1", "xfs", "ash"), ("1", "xfs", "elm"))  # brokers cannot link two suppliers
