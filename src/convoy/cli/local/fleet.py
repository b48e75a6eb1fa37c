"""`convoy fleet`: a whole deployment on this machine."""

import shlex
import signal
import sys
from pathlib import Path
from typing import Annotated

import typer

from convoy.cli.base import options
from convoy.cli.base.output import print_json, say, table
from convoy.cli.local import chaos
from convoy.fleet.fleet import Fleet

app = typer.Typer(help="Run a whole deployment on this machine, and inject faults.", no_args_is_help=True)

Folder = Annotated[Path, typer.Option("--dir", help="The fleet's folder: its data, keys and logs.")]
Names = Annotated[list[str], typer.Argument(metavar="NAME...", help="Nodes, suppliers or sites.")]


@app.command()
def up(description: Annotated[Path, typer.Argument(metavar="FLEET.toml")], folder: Folder) -> None:
    """Start the fleet in the background, and return once every host offers its models."""

    def show_progress(ready: int, nodes: int) -> None:
        if sys.stderr.isatty():
            print(f"\r{ready} of {nodes} nodes ready", end="\n" if ready == nodes else "", file=sys.stderr)

    for number in signal.SIGTERM, signal.SIGHUP:  # so that an interrupted start cleans up
        signal.signal(number, signal.default_int_handler)
    fleet = Fleet.up(description, folder, show_progress)
    for problem in fleet.model_problems():
        say(f"Not on offer: {problem}", colour="yellow", err=True)
    for closing in fleet.closings():
        say(f"Still closed: {closing}", colour="yellow", err=True)
    layout = fleet.layout
    brokers = len(layout.brokers)
    say(f"The fleet is up. Brokers: {brokers}. Hosts: {len(layout.nodes) - brokers}. To use it:")
    say(f"  export CONVOY_PROFILE={shlex.quote(str(fleet.profile))}")


@app.command()
def down(folder: Folder) -> None:
    """Stop every process of the fleet. Its data stays."""
    Fleet(folder).down()


@app.command()
def status(folder: Folder, as_json: options.Json = False) -> None:
    """Show each node's state, processes and folder."""
    fleet = Fleet(folder)
    nodes = fleet.status()
    if as_json:
        print_json({"nodes": nodes, "suppliers": fleet.traffic(), "up": fleet.is_up()})
        return
    table(
        ["node", "state", "network", ">pid", ">processes", "address"],
        (
            [n.name, n.state, "cut" if n.cut else "", n.pids[0] if n.pids else "", len(n.pids), n.address]
            for n in nodes
        ),
    )
    if not fleet.is_up():
        say("The fleet is down: its relay is not running.")
    say(f"Logs: {fleet.folder}/nodes/NODE/log.txt")


@app.command()
def kill(
    names: Names,
    folder: Folder,
    lose_memory: Annotated[
        bool, typer.Option("--lose-memory", help="Also wipe a broker's witness, as a reboot would.")
    ] = False,
) -> None:
    """SIGKILL all their processes. Only `start` brings them back."""
    Fleet(folder).kill(*names, lose_memory=lose_memory)


@app.command()
def start(
    names: Names,
    folder: Folder,
    wait: Annotated[bool, typer.Option("--wait", help="Return only once they are ready.")] = False,
) -> None:
    """Start those that are dead."""
    fleet = Fleet(folder)
    fleet.start(*names)
    if wait:
        fleet.wait_ready(*names)


@app.command()
def pause(names: Names, folder: Folder) -> None:
    """SIGSTOP all their processes."""
    Fleet(folder).pause(*names)


@app.command()
def resume(names: Names, folder: Folder) -> None:
    """SIGCONT all their processes."""
    Fleet(folder).resume(*names)


@app.command()
def cut(names: Names, folder: Folder) -> None:
    """Silently drop all their traffic."""
    Fleet(folder).cut(*names)


@app.command()
def heal(names: Names, folder: Folder) -> None:
    """Restore their traffic."""
    Fleet(folder).heal(*names)


@app.command()
def partition(
    groups: Annotated[list[str], typer.Argument(metavar="NAME,NAME...", help="Two groups or more.")],
    folder: Folder,
) -> None:
    """Silently drop the traffic between these groups only, until `heal`."""
    Fleet(folder).partition(*(group.split(",") for group in groups))


@app.command()
def slow(
    names: Names,
    folder: Folder,
    seconds: Annotated[float, typer.Option(help="For how long. It returns after that.")] = 60,
    share: Annotated[float, typer.Option(help="Of the time, for which they are held.")] = 0.9,
    network: Annotated[bool, typer.Option("--network", help="Hold only their traffic, as jitter.")] = False,
) -> None:
    """Stop their processes again and again, each time for less than 0.25 s."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)  # so that it leaves none stopped
    Fleet(folder).slow(names, seconds, share, network)


@app.command()
def link(
    supplier: Annotated[str, typer.Argument(metavar="SUPPLIER")],
    round_trip_ms: Annotated[float, typer.Option(metavar="MS", help="Between its hosts and the brokers.")],
    folder: Folder,
) -> None:
    """Change a supplier's delay while its connections stay up, as a new route would."""
    Fleet(folder).link(supplier, round_trip_ms)


@app.command()
def add_broker(
    folder: Folder, site: Annotated[str | None, typer.Option(help="By default, the smallest.")] = None
) -> None:
    """Add a broker to the running fleet, and print its name."""

    def note(absent: list[str]) -> None:
        for broker in absent:
            say(f"The new broker serves, but shows `starting` until {broker} is back or removed.", err=True)

    say(Fleet(folder).add_broker(note, site))


app.add_typer(chaos.app)
