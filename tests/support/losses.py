"""What suppliers do once the operator of a real fleet has accepted a loss."""

from support.waiting import until

from convoy.host.base import checked_file
from convoy.host.commands.reopening import reopen
from convoy.host.owner import closings, config, status_file
from convoy.wire.messages.access_policy import Statement


def await_saved_terms(host_file):
    """A host is ready before that, and a loss holds nothing of a supplier whose terms were never saved."""
    host = config.load(host_file)
    memory = host.credentials / f"stated-{host.name}"
    until(lambda: (stated := checked_file.read(memory, Statement)) and stated.recorded)


def reopen_all(fleet_folder):
    """On one host of each supplier, once that has heard of the loss."""
    hosts = map(config.load, sorted(fleet_folder.glob("nodes/*/host.toml"), reverse=True))
    for host in {each.supplier: each for each in hosts}.values():
        until(lambda host=host: closings.ON_HOLD in status_file.read(host).problems.values())
        reopen(host, None)
