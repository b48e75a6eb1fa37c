"""The service that prunes an archive keeps an operator's edits, and can have a key of its own."""

import pytest
from fleet.test_deploy import SITES, write

from convoy.broker.archive import pruning, settings
from convoy.cli.admin import archive
from convoy.errors import Refused

BUCKET = '{{ at = "s3://{}", access_key_id = "adds", secret_access_key = "only" }}'


@pytest.mark.parametrize("name", ["convoy-archive-prune.service", "convoy-archive-prune.timer", "prune.toml"])
def test_writing_again_loses_no_edit_of_it(tmp_path, name):  # bug 5348
    write(tmp_path, sites := f'archive = ["/mnt/a", "/mnt/b"]\n{SITES}')
    write(tmp_path, sites)
    path = next(tmp_path.rglob(name))
    path.write_text(edited := path.read_text() + "# Agreed with the storage team\n")
    with pytest.raises(Refused, match=name):
        write(tmp_path, sites)
    assert path.read_text() == edited


def test_it_prunes_with_its_own_keys(tmp_path, monkeypatch):  # bug 5351
    write(tmp_path, f'archive = [{BUCKET.format("x")}, "/mnt/a", {BUCKET.format("y")}]\n{SITES}')
    service, used = tmp_path / "out/machines/c/timers/convoy-archive-prune.service", []
    assert "EnvironmentFile=-/etc/convoy/prune.env" in service.read_text()
    monkeypatch.setattr(settings.Place, "open", lambda place: used.append(place.is_folder or place.keys()))
    monkeypatch.setattr(pruning, "prune", lambda shelves, *_: [pruning.Pruned()] * len(shelves))
    monkeypatch.setenv("CONVOY_PRUNE_KEYS", "one:se/cr+et two:2")
    archive.prune(config := tmp_path / "out/machines/c/c-1/broker.toml")
    assert used == [("one", "se/cr+et"), True, ("two", "2")]
    monkeypatch.setenv("CONVOY_PRUNE_KEYS", "one:se/cr+et")
    with pytest.raises(Refused, match=r"CONVOY_PRUNE_KEYS: must have one ID:SECRET for each bucket \(2\)"):
        archive.prune(config)
