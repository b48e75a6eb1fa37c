"""Who can read a vault that is a folder."""

from convoy.objects.store import DirectoryStore


def test_other_users_of_the_machine_cannot(tmp_path):
    DirectoryStore(tmp_path / "shared" / "voltcell").put("models/a/b", b"model")
    assert (tmp_path / "shared" / "voltcell").stat().st_mode & 0o007 == 0
