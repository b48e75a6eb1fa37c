"""`convoy archive`: what only an operator does to an archive. Brokers only add files to it."""

import os
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from convoy.broker.archive import pruning, settings
from convoy.broker.archive.shelf import Shelf
from convoy.cli.base.options import Json, Profile
from convoy.cli.base.output import complain, print_json, say
from convoy.client.base.wording import count
from convoy.errors import ConvoyError, Refused
from convoy.text import listed
from convoy.wire.messages import admin

app = typer.Typer(no_args_is_help=True, help="Make an archive, or free it of what was deleted.")

_PRUNE_KEYS = "CONVOY_PRUNE_KEYS"

Config = Annotated[
    Path | None,
    typer.Option(
        metavar="FILE", help="A broker.toml that names the archives [default: ask the running brokers]."
    ),
]


def _ask(profile: Path | None) -> admin.Archives:
    from convoy.client.api import Client

    with Client(profile) as client:
        return client.session.ask(admin.GetArchives(), admin.Archives)


def _ask_same(cluster: str, config: Path | None, profile: Path | None) -> admin.Archives:
    if (answer := _ask(profile)).cluster != cluster:
        raise Refused(f"nothing was done, as {config} and the profile are of different clusters")
    return answer


def _find(config: Path | None, profile: Path | None, keys: str = "") -> tuple[str, list[settings.Place]]:
    """The cluster's id, and its archives."""
    from convoy.broker.cluster.config import load
    from convoy.wire.trust.identity import Credentials

    if config:
        broker = load(config)
        cluster = Credentials.load(broker.credentials).cluster
        places = _with_keys(settings.places(broker.archive), keys)
    else:
        answer = _ask(profile)
        cluster = answer.cluster
        places = _with_keys(msgspec.convert(answer.places, list[settings.Place]), keys)
        try:
            settings.check([*places], is_redundant=True)
        except ValueError as error:
            raise Refused(f"{error}. If a broker.toml has the keys, name it with --config") from None
    if not places:
        raise Refused(f"{config or 'the brokers'}: no archive is named; set `archive` in broker.toml")
    return cluster, places


def _with_keys(places: list[settings.Place], keys: str) -> list[settings.Place]:
    try:
        return settings.with_keys(places, keys) if keys else places
    except ValueError as error:
        raise Refused(f"{_PRUNE_KEYS}: {error}") from None


def _fail(problems: list[str]) -> None:
    if problems:
        raise ConvoyError("\n".join(problems))


@app.command()
def init(config: Config = None, profile: Profile = None) -> None:
    """Make this cluster's folder in each archive. Run it as the brokers' user, with the archives mounted."""
    cluster, places = _find(config, profile)
    problems = []
    for place in places:
        try:
            is_new = place.init(cluster)
            say(f"{place.name}: {'made' if is_new else 'already has'} the folder of cluster {cluster}")
        except OSError as error:
            problems.append(f"{place.name}: cannot make this cluster's folder: {error.strerror or error}")
    _fail(problems)


@app.command()
def prune(
    config: Config = None,
    dry_run: Annotated[bool, typer.Option("--dry-run", help="Only say what would be removed.")] = False,
    profile: Profile = None,
    as_json: Json = False,
) -> None:
    """Remove the batches and the rows that the running cluster lists as deleted or expired."""
    cluster, places = _find(config, profile, os.environ.get(_PRUNE_KEYS, ""))

    ask = partial(_ask_same, cluster, config, profile)
    shelves = {place.name: Shelf(place.open(), cluster) for place in places}
    outcomes = dict(zip(shelves, pruning.prune([*shelves.values()], ask, dry_run), strict=True))
    if as_json:
        print_json({"archives": outcomes})
    for name, pruned in outcomes.items():
        if not as_json and (pruned.files or not pruned.error):
            say(
                f"{name}: {'would remove' if dry_run else 'removed'} {count(pruned.files, 'file')}: "
                f"{len(pruned.deleted):,} deleted batches, and the expired rows of {len(pruned.expired):,}"
            )
        _explain(name, pruned)
    if any(pruned.error for pruned in outcomes.values()):
        raise typer.Exit(1)


def _explain(name: str, pruned: pruning.Pruned) -> None:
    if pruned.not_adopted:
        complain(
            f"{name}: what Convoy 0.6.0 or older archived of {listed(pruned.not_adopted)} stays, unless "
            "`convoy archive adopt` gives it to this cluster"
        )
    if pruned.unsure:
        complain(
            f"{name}: the old folders {listed(pruned.unsure)} listed no file. If that was a server's error, "
            "the next prune takes their files. If they are empty, you may remove them"
        )
    if pruned.unknown:
        complain(
            f"{name}: this cluster does not know {listed(pruned.unknown)} in its own folder. If its brokers "
            "were put back to an earlier state, they may have forgotten what is to be kept: remove nothing, "
            "and found a new cluster with `convoy broker recover`. If a copy of its brokers wrote these, "
            "stop that copy, move them out of the archive, and prune again. --json lists them all"
        )
    if pruned.error:
        complain(f"{name}: was not pruned in full: {pruned.error}")


@app.command()
def adopt(config: Config = None, profile: Profile = None) -> None:
    """Give the batches that Convoy 0.6.0 or older archived to this cluster, so that it may prune them."""
    cluster, places = _find(config, profile)
    answer, problems = _ask_same(cluster, config, profile), []
    for place in places:
        try:
            given = Shelf(place.open(), cluster).inherit({*answer.batches} - {*answer.recovered})
            say(f"{place.name}: {given:,} older batches belong to cluster {cluster}")
        except OSError as error:
            problems.append(f"{place.name}: {error.strerror or error}")
    _fail(problems)
