"""A host deletes what its copies have left in the vault, also after its restart."""

import pytest
from support.lab import U, Y
from support.waiting import find, until

from convoy.host.base import checked_file
from convoy.host.owner import config, status_file
from convoy.host.snapshots.deposits import Deposit
from convoy.vault.series import series_name


def is_settled(node, images):
    """Whether the host runs nothing, and has noted all those images on its disk."""
    if status_file.read(config.load(node / "host.toml")).units:
        return False
    deposits = checked_file.read(node / "data/deposits", dict[str, Deposit]) or {}
    cluster = config.load(node / "host.toml").load_credentials().cluster
    noted = {
        series_name(f"{cluster}/{name}/{each.group}") for each in deposits.values() for name in each.series
    }
    return {path.parent.name for path in images()} <= noted


@pytest.mark.parametrize("vault_fails", [False, True])  # bug 2744
def test_images_false_deletes_those_of_a_paused_run(lab, vault_fails):  # bug 2682
    def images():
        return [
            path for path in find(lab.dir / "vaults/s/s/snapshots") if path.suffix in (".whole", ".parts")
        ]

    lab.fmu("m", [U, Y], step="R[2] += 1; for (volatile int i = 0; i < 400000; i++);")
    lab.up(more="recovery_target_s = 0.1")
    run, node = lab.submit(lab.scenario("run", {"x": "m"}, stop=1_000_000)), lab.dir / "nodes/s-1"
    until(images, 60)
    lab.convoy("pause", run.rpartition("-")[0]).check_returncode()
    lab.wait(run, lambda status: status["state"] == "queued")
    until(lambda: is_settled(node, images), 60)
    lab.fleet("kill", "s")
    assert images()
    file = node / "host.toml"
    file.write_text(file.read_text().replace("[defaults]", "[defaults]\nimages = false"))
    if vault_fails:
        vault = lab.dir / "vaults/s"
        away = vault.rename(lab.dir / "away")
        vault.touch()
        lab.fleet("start", "s")
        until(lambda: not checked_file.read(node / "data/deposits", dict[str, Deposit]), 60)
        lab.fleet("kill", "s")
    lab.fleet("start", "s")
    if vault_fails:
        (link := lab.dir / "link").symlink_to(away)
        link.replace(vault)
    until(lambda: not images(), 60)
