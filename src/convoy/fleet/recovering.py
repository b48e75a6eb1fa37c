"""Writes the folder of a new deployment or fleet, whose brokers begin with what an old cluster has left.

The stores are written first, and the files with which a broker can start last. So nothing can run on half a
recovery, and one that was interrupted is simply done again. Each try has an identity of its own, and with
that its own folder in the archive, so nothing that an earlier one wrote there counts.
"""

import fcntl
import os
import secrets
import shutil
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import Struct

from convoy.broker.archive import settings
from convoy.broker.archive.shelf import Shelf
from convoy.broker.directory.entries import Location
from convoy.broker.recover import old_store, sources
from convoy.broker.recover.new_stores import NewStores
from convoy.broker.recover.old_store import OldStore
from convoy.broker.recover.recovery import Recovery, Report
from convoy.broker.storage.sqlite_store import Disk
from convoy.errors import ConvoyError, Refused
from convoy.file_io import sync_folder
from convoy.fleet import configs, deploy, description, edits, provision, sites
from convoy.fleet.layout import AUTHORITY_FOLDER, LAYOUT_FILE, node_folder
from convoy.objects.store import Store
from convoy.scenario.model import toml_file
from convoy.scenario.model.definition import at
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import cluster_of

STORES_FOLDER = "recovered"  # of a deployment. Not among `machines`, which are copied again after any change
_SCRATCH_FOLDER = "scratch"
_FIRST_EPOCHS = 1 << 30


class Order(NamedTuple):
    """What the operator has asked for."""

    description: Path
    out: Path
    is_fleet: bool
    stores: Sequence[Path]
    archives: Sequence[str] = ()  # each a folder, a bucket, or a TOML file that has `archive`
    clusters: Sequence[str] = ()
    mix: bool = False


class _Plan(NamedTuple):
    """The new cluster."""

    founders: Mapping[str, Location]
    replicas: int
    archives: list[settings.Place]
    data: Callable[[str], Path]  # by broker
    finish: Callable[[], object]


class _Archive(Struct):
    """The one key that is read of a file that names archives."""

    archive: settings.Setting


def recover(order: Order, on_progress: Callable[[int, int], None] = lambda done, batches: None) -> Report:
    if not (order.stores or order.archives):
        raise Refused("name what is left of the old cluster: brokers' data folders, backups, or an --archive")
    for source in order.stores:
        if order.out.resolve().is_relative_to(source.resolve()) or source.resolve().is_relative_to(
            order.out.resolve()
        ):
            raise Refused(f"{order.out} and the source {source} lie within each other; choose another folder")
    plan = _of_fleet(order) if order.is_fleet else _of_deployment(order)
    try:
        with ExitStack() as held:
            paths = dict.fromkeys(
                path.resolve() for source in order.stores for path in old_store.find(source)
            )
            for folder in {folder for path in paths for folder in path.parents[:4]}:
                if (folder / deploy.RECOVERING_FILE).is_file():
                    raise Refused(
                        f"{folder}: holds a recovery that has not ended, which is no source; move it away"
                    )
            abandoned = _claim(order.out, held)
            stores = [OldStore(path, order.out / _SCRATCH_FOLDER, held) for path in paths]
            archives = _open_archives(order.archives)
            found = sources.gather(stores, archives, order.clusters, order.mix, abandoned)
            report = _write(order.out, plan, found, on_progress)
            plan.finish()
            (order.out / deploy.RECOVERING_FILE).unlink()
            sync_folder(order.out)
        (order.out / _SCRATCH_FOLDER).rmdir()
    except OSError as error:
        what = f"{error.filename}: {error.strerror}" if error.filename else str(error)
        raise ConvoyError(f"{what}. No source was changed; mend that, and repeat the command") from None
    return report


def _of_deployment(order: Order) -> _Plan:
    described = sites.read(order.description)
    for name, supplier in described.suppliers.items() if order.stores else ():
        if configs.needs_vault_secret(configs.host_settings(supplier)):
            raise Refused(
                f"{order.description}: suppliers.{name}: set vault_secret, or its hosts could not load the "
                "builds that unfinished runs need. Each old host.toml has it, and so has the old "
                f"deployment's {AUTHORITY_FOLDER}/vault-secret-{name}. If it is lost, or for a trial, give "
                "32 random characters"
            )
    return _Plan(
        described.peers(),
        described.replicas,
        settings.places(described.archive),
        lambda broker: order.out / STORES_FOLDER / broker,
        lambda: deploy.write(order.description, order.out, is_recovered=True),
    )


def _of_fleet(order: Order) -> _Plan:
    """Its layout is enough, as `convoy fleet up` writes the nodes' files at every start."""
    described = description.read(order.description)
    layout = provision.plan(described, order.description, None)
    archives = settings.places(described.brokers.archive, order.description)
    for each in (each for each in archives if each.is_folder):
        with suppress(OSError):  # writing there then says what is wrong
            Path(each.at).mkdir(0o700, parents=True, exist_ok=True)
    return _Plan(
        {
            name: Location(at, name, site=layout.founding_sites.get(name))
            for name, at in layout.brokers.items()
        },
        described.brokers.replicas_of(layout.founders),
        archives,
        lambda broker: node_folder(order.out, broker) / "data",
        lambda: layout.save(order.out),
    )


def _claim(out: Path, held: ExitStack) -> list[str]:
    """Takes an empty folder, or clears away what earlier tries have left. Gives those tries' clusters."""
    out.mkdir(mode=0o700, parents=True, exist_ok=True)
    mark, may_have_run = (
        out / deploy.RECOVERING_FILE,
        [*out.glob(LAYOUT_FILE), *out.glob("machines/*/*/data")],
    )
    if any(out.iterdir()) and (may_have_run or not mark.exists()):
        raise Refused(
            f"{out}: is not empty, and holds no unfinished recovery; a new cluster needs a new folder"
        )
    try:
        fcntl.flock(held.enter_context(mark.open("a")), fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        raise Refused(f"{out}: another recovery is writing there") from None
    sync_folder(out)
    operator = out / "operator.toml"
    folders = STORES_FOLDER, "nodes", "machines", "customers", AUTHORITY_FOLDER, _SCRATCH_FOLDER
    for folder in configs.credentials_of(operator), *(out / name for name in folders):
        if folder.exists():
            shutil.rmtree(folder)
    for file in operator, out / deploy.FOUNDING_FILE, out / edits.SUMS_FILE:
        file.unlink(missing_ok=True)
    (out / _SCRATCH_FOLDER).mkdir(0o700)
    return mark.read_text(errors="replace").split()


def _open_archives(given: Sequence[str]) -> dict[str, Store]:
    found: list[settings.Place] = []
    for each in given:
        if (path := Path(each)).is_file():
            named = {"archive": toml_file.parse(path).get("archive", [])}
            if not (places := settings.places(toml_file.convert(named, _Archive, path).archive, path)):
                raise Refused(f"{each}: has no `archive` at its top; give the archive's folder or bucket")
            found += places
        elif "://" in each or path.is_dir():
            found.append(settings.Place(at=each))
        else:
            raise Refused(f"{each}: there is no such folder or file")
    with at("--archive"):
        return _open(found)


def _open(places: Sequence[settings.Place]) -> dict[str, Store]:
    try:
        for each in places:
            each.check("archive", each.at)
    except ValueError as error:
        raise Refused(str(error)) from None
    return settings.open_all([*places])


def _write(out: Path, plan: _Plan, found: sources.Sources, on_progress: Callable[[int, int], None]) -> Report:
    cluster, shelves = cluster_of(Authority.create(out / AUTHORITY_FOLDER).ca), []
    with (out / deploy.RECOVERING_FILE).open("a") as mark:
        print(cluster, file=mark, flush=True)
        os.fsync(mark.fileno())
    for name, store in _open(plan.archives if found.archived else []).items():
        shelves.append(Shelf(store, cluster))
        try:
            shelves[-1].begin_recovery()
        except OSError as error:
            raise OSError(f"the new cluster's archive {name} cannot be written from here: {error}") from None
    with ExitStack() as opened:
        commits = {}
        for name in plan.founders:
            disk = Disk(name, plan.data(name), None, cluster=cluster)
            opened.callback(disk.close)
            disk.open()
            commits[name] = disk.commit
        stores = NewStores(plan.founders, plan.replicas, commits, 1 + secrets.randbelow(_FIRST_EPOCHS))
        report = Recovery(found, stores, shelves, time.time()).run(on_progress)
    for folder in {parent for name in plan.founders for parent in plan.data(name).parents[:2]} | {out}:
        sync_folder(folder)
    for shelf in shelves:
        shelf.end_recovery()
    return report
