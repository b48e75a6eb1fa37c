"""What suppliers do once the operator of a real fleet has accepted a loss."""

from support.waiting import until

from convoy.host.commands.reopening import reopen
from convoy.host.owner import closings, config, status_file


def reopen_all(fleet_folder):
    """On one host of each supplier, once that has heard of the loss."""
    hosts = map(config.load, sorted(fleet_folder.glob("nodes/*/host.toml"), reverse=True))
    for host in {each.supplier: each for each in hosts}.values():
        until(lambda host=host: closings.ON_HOLD in status_file.read(host).problems.values())
        reopen(host, None)
