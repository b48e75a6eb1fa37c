"""Writes what each machine of a real deployment needs. It touches no machine itself.

OUT/machines/MACHINE/   goes to that machine: a folder for each node, systemd/, and timers/ with prune.toml
OUT/customers/          profiles for customers
OUT/operator.toml       the operator's profile
OUT/authority/          the root, which stays here, and the intermediate, which brokers get
"""

from pathlib import Path, PurePosixPath

import msgspec
from msgspec import Struct

from convoy.broker.directory.entries import Location
from convoy.errors import Refused
from convoy.fleet import configs, edits, sites, systemd
from convoy.fleet.configs import OPERATOR
from convoy.fleet.sites import Sites
from convoy.host.owner.config import DEPLOYED_FILE, INHERITED_FILE
from convoy.wire.messages import receipt_file
from convoy.wire.messages.survival import Survival
from convoy.wire.trust.authority import ROOT_KEY_FILE, Authority
from convoy.wire.trust.identity import Credentials, Identity
from convoy.wire.trust.key_files import write_secret

FOUNDING_FILE = "founding.json"
RECOVERING_FILE = "recovering"  # until `convoy broker recover` has ended. It lists the cluster of each try
_AUTHORITY = "authority"
_PRUNE_PROFILE = "prune.toml"


class _Founding(Struct):
    """What every broker must agree on for as long as the cluster lives."""

    replicas: int
    brokers: dict[str, Location]
    has_run: bool = False  # a profile here has had a receipt from it
    is_recovered: bool = False  # its founders begin with stores from `convoy broker recover`


class Deployment(Struct):
    """What was written, and what is left for the operator to do."""

    machines: dict[str, list[str]]  # each one's nodes
    added: dict[str, Location]  # brokers that are not as founded: the cluster must be told of them
    left_over: list[str]  # MACHINE/NODE of an earlier description; their files were not touched
    sites_to_set: dict[str, list[str]]  # by site, the machines that a running cluster may have in another
    survives: Survival  # once the cluster is as described
    may_found_again: bool  # its founders need `has_run` once it has run, which nothing here shows yet


def write(path: Path, out: Path, is_recovered: bool = False) -> Deployment:
    """Safe to repeat after a change to the description: keys and founders stay."""
    described = sites.read(path)
    try:
        founding = _found(described, path, out, is_recovered)
        with edits.protected(out):
            return _write(described, founding, out)
    except OSError as error:
        raise Refused(f"{error.filename or out}: cannot write there: {error.strerror}") from None


def replace_intermediate(out: Path) -> tuple[int, list[Path]]:
    """In a deployment's folder or a fleet's. Gives its number, and the brokers' folders that have it."""
    if not (out / _AUTHORITY / ROOT_KEY_FILE).exists():
        raise Refused(f"{out} has no {_AUTHORITY}/{ROOT_KEY_FILE}; give a deployment's folder, with its root")
    copies = sorted(each for kind in ("machines", "nodes") for each in out.glob(f"{kind}/*/{_AUTHORITY}"))
    try:
        authority = Authority.load(out / _AUTHORITY).rotate()
        for folder in copies:
            authority.save_for_brokers(folder)
    except OSError as error:
        raise Refused(f"{error.filename or out}: cannot write there: {error.strerror}") from None
    return authority.number, copies


def _found(described: Sites, path: Path, out: Path, is_recovered: bool) -> _Founding:
    peers, record = described.peers(), out / FOUNDING_FILE
    if (out / RECOVERING_FILE).exists() and not is_recovered:
        raise Refused(f"{out}: holds no deployment yet; repeat `convoy broker recover`, which has not ended")
    if not record.exists():
        if out.exists() and any(out.iterdir()) and not is_recovered:
            raise Refused(f"{out}: is not empty, and holds no deployment; choose another folder")
        out.mkdir(mode=0o700, parents=True, exist_ok=True)
        founding = _Founding(described.replicas, peers, is_recovered=is_recovered)
        write_secret(record, msgspec.json.format(msgspec.json.encode(founding)))
    try:
        founding = msgspec.json.decode(record.read_bytes(), type=_Founding)
    except msgspec.MsgspecError as error:
        raise Refused(f"{record}: is damaged: {error}") from None
    fresh = "to found a new cluster, write to another folder"
    if founding.replicas != described.replicas:
        raise Refused(f"{path}: replicas: the cluster in {out} was founded with {founding.replicas}; {fresh}")
    for name, founder in founding.brokers.items():
        now = msgspec.structs.replace(peers.get(name, founder), site=founder.site)
        if name in peers and described.brokers[now.machine].shared_address:
            now = msgspec.structs.replace(now, public_address=founder.public_address)
        if now != founder:
            raise Refused(
                f"{path}: brokers.{founder.machine}: {name} founded the cluster in {out} at other addresses; "
                f"to move it, add a broker of a new name and remove this one; {fresh}"
            )
    if not founding.has_run and any(map(_has_receipt, _people(out))):
        founding.has_run = True
        write_secret(record, msgspec.json.format(msgspec.json.encode(founding)))
    return founding


def _people(out: Path) -> list[Path]:
    return [configs.credentials_of(out / "operator.toml"), *out.glob(f"customers/*-{configs.CREDENTIALS}")]


def _has_receipt(credentials: Path) -> bool:
    try:
        return receipt_file.path_of(Credentials.load(credentials)).exists()
    except Refused:
        return False


def _write(described: Sites, founding: _Founding, out: Path) -> Deployment:
    authority, peers = Authority.create(out / _AUTHORITY), described.peers()
    public = {name: peer.public_address or peer.address for name, peer in peers.items()}
    machines: dict[str, list[str]] = {}
    sites_to_set: dict[str, list[str]] = {}
    site_names = sorted({peer.site for peer in peers.values() if peer.site})
    # Such founders, rebuilt and cut off, would take it for their first start, and found a second cluster.
    has_spread = len({peers[name].site for name in founding.brokers if name in peers}) == 1 < len(site_names)

    for machine, section in described.brokers.items():
        folder = out / "machines" / machine
        if section.site and (folder / _AUTHORITY).exists():
            sites_to_set.setdefault(section.site, []).append(machine)
        authority.save_for_brokers(folder / _AUTHORITY)
        for index, listen in enumerate(section.listeners()):
            name = sites.broker_name(machine, index)
            witness = PurePosixPath(described.witness, name)
            settings = {
                "listen": listen,
                "shared_listen": section.shared_listener(),
                "data": _data(section.data, name),
                "authority": f"../{_AUTHORITY}",
                "witness": str(witness),
                "replicas": described.replicas,
                "has_run": (has_spread and founding.has_run and name in founding.brokers) or None,
                "is_recovered": founding.is_recovered or None,
                "archive_is_redundant": described.archive_is_redundant or None,
                "archive": msgspec.to_builtins(described.archive),
                "tls": msgspec.to_builtins(section.tls),
            }
            identity = Identity("broker", OPERATOR.company, name)
            configs.write_broker(folder / name, authority, identity, peers[name], founding.brokers, settings)
            runtime = systemd.keeping(witness)
            _write_unit(folder, described, identity, section.data, systemd.BROKER + runtime)
            machines.setdefault(machine, []).append(name)
        if described.archive:
            _write_pruner(folder, described, authority, machines[machine][0], public)

    for company, supplier in described.suppliers.items():
        for machine, name in supplier.hosts(company):
            folder, identity = out / "machines" / machine, Identity("host", company, name)
            settings = configs.host_settings(supplier) | {"data": _data(supplier.data, name)}
            settings["defaults"] = {"customers": described.customers} | settings.get("defaults", {})
            is_new = not (folder / name).exists()
            configs.write_host(folder / name, authority, identity, public, settings)
            write_secret(folder / name / configs.CREDENTIALS / DEPLOYED_FILE, b"")
            if is_new:
                write_secret(folder / name / configs.CREDENTIALS / INHERITED_FILE, b"")
            _write_unit(folder, described, identity, supplier.data, systemd.HOST)
            machines.setdefault(machine, []).append(name)

    configs.write_client(out / "operator.toml", authority, OPERATOR, public, {})
    for company in described.customers:
        profile = out / "customers" / f"{company}.toml"
        configs.write_client(profile, authority, Identity("customer", company, company), public, {})

    pruners = map(configs.credentials_of, out.glob(f"machines/*/{_PRUNE_PROFILE}"))
    nodes = out.glob(f"machines/*/*/{configs.CREDENTIALS}")
    configs.tell_brokers(authority, [*_people(out), *pruners, *nodes])
    homes = sorted(path.parent for path in out.glob(f"machines/*/*/{configs.CREDENTIALS}"))
    return Deployment(
        machines,
        added={
            name: peer
            for name, peer in peers.items()
            if name not in founding.brokers or peer.public_address != founding.brokers[name].public_address
        },
        left_over=[
            f"{h.parent.name}/{h.name}" for h in homes if h.name not in machines.get(h.parent.name, ())
        ],
        sites_to_set=sites_to_set,
        survives=Survival(described.replicas // 2, dict.fromkeys(site_names, len(site_names) >= 3)),
        may_found_again=has_spread and not (founding.has_run or founding.is_recovered),
    )


def _write_pruner(
    folder: Path, described: Sites, authority: Authority, broker: str, brokers: dict[str, str]
) -> None:
    """On every machine, so that losing one stops no pruning. Two that prune at once do no harm."""
    pruner = Identity("viewer", OPERATOR.company, f"prune-{broker[-58:]}")
    configs.write_client(folder / _PRUNE_PROFILE, authority, pruner, brokers, {})
    home = PurePosixPath(described.folder)
    command = [described.program, "archive", "prune", "--config", str(home / broker / "broker.toml")]
    command += ["--profile", str(home / _PRUNE_PROFILE)]
    (timers := folder / "timers").mkdir(exist_ok=True)  # apart from the units that are enabled at once
    (timers / "convoy-archive-prune.service").write_text(systemd.prune_unit(described.user, command))
    (timers / "convoy-archive-prune.timer").write_text(systemd.PRUNE_TIMER)


def _data(root: str | None, name: str) -> str:
    return str(PurePosixPath(root, name)) if root else "data"


def _write_unit(folder: Path, described: Sites, node: Identity, data_root: str | None, special: str) -> None:
    home = PurePosixPath(described.folder, node.name)
    command = [described.program, node.role, "--config", str(home / f"{node.role}.toml")]
    text = systemd.unit(node, described.user, command, home / _data(data_root, node.name), special)
    (folder / "systemd").mkdir(exist_ok=True)
    (folder / "systemd" / systemd.file_name(node.name)).write_text(text)
