"""`convoy deploy`: the files for a deployment on real machines."""

import shlex
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.fleet.deploy import replace_intermediate, write
from convoy.text import listed


def deploy(
    description: Annotated[Path, typer.Argument(metavar="SITES.toml")],
    out: Annotated[Path, typer.Option("--output", "-o", help="The folder to write.")] = Path("deployment"),
    as_json: options.Json = False,
) -> None:
    """Write each machine's configuration, credentials and systemd units.

    Run it again, with the same folder, after a change: keys stay as they are.
    """
    deployment = write(description, out)
    if as_json:
        print_json(deployment)
        return
    table(["folder", "nodes"], ([out / "machines" / m, listed(n)] for m, n in deployment.machines.items()))
    say(f"Copy each folder to its machine and enable its units. {out} holds every key: keep it private.")
    say(f"  export CONVOY_PROFILE={shlex.quote(str((out / 'operator.toml').absolute()))}")
    if groups := [f"{site}={','.join(machines)}" for site, machines in deployment.sites_to_set.items()]:
        say("If these machines' sites are new to the running cluster, tell it:")
        say(f"  convoy broker sites {shlex.join(groups)}")
    if deployment.added:
        say("Tell the running cluster of the brokers that did not found it:")
    for name, peer in deployment.added.items():
        more = ["--site", peer.site] if peer.site else []
        more += ["--public-address", peer.public_address] if peer.public_address else []
        say(f"  convoy broker add {shlex.join([name, peer.address, '--machine', peer.machine, *more])}")
    if deployment.may_found_again:
        say("Use that profile. Then deploy again, or rebuilt founders could found a second cluster.")
    if deployment.left_over:
        say(f"No longer described, so remove or revoke them, then delete: {listed(deployment.left_over)}")
    if groups or deployment.added:
        say("This holds only once its logs have moved, which `convoy broker list` shows:")
    for line in deployment.survives.sentences():
        say(line)


def rotate(
    folder: Annotated[Path, typer.Argument(help="What `convoy deploy` wrote, or a fleet's folder.")],
) -> None:
    """Replace the intermediate, the key with which the brokers sign credentials. It takes the root's key."""
    number, copies = replace_intermediate(folder)
    say(f"Wrote the intermediate {number} to:")
    for each in copies:
        say(f"  {each}")
    say("Copy each to its machine, if that is another. Running brokers take it up within seconds.")
    say("Earlier ones are void once `convoy members` shows it for every broker.")
