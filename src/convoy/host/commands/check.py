"""`convoy host check`: what is wrong with a host's network, vault, audit log, models or policy."""

import asyncio
import contextlib
import os
import secrets
import tempfile
import time
from collections.abc import AsyncIterator, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, NamedTuple

from msgspec import structs

from convoy.errors import ConvoyError, Unavailable
from convoy.fmi.package.model import Model
from convoy.fmi.package.platform import platform_id
from convoy.fmi.sandbox import confinement, namespaces
from convoy.fmi.sandbox.network import addresses_of
from convoy.host import policy_watcher
from convoy.host.links.allowed_addresses import Reach, route_to
from convoy.host.links.brokers import last_listed
from convoy.host.models.library import Library
from convoy.host.models.unpacked import ModelStore
from convoy.host.models.vault_builds import VaultBuilds
from convoy.host.owner import access_log, closings, status_file
from convoy.host.owner.config import NO_VAULT_SECRET, HostConfig, chosen
from convoy.host.snapshots.open_vault import Storage
from convoy.scenario.model.patterns import fits
from convoy.text import listed, quoted, suggestion
from convoy.vault.access import VaultDown
from convoy.wire.link.channel import Link
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route, describe_proxy
from convoy.wire.messages.access_policy import Shared, Terms, unlimited
from convoy.wire.messages.hosting import Elsewhere, Offered
from convoy.wire.messages.stepping import ToHost
from convoy.wire.trust.identity import Credentials

_SETTLE_S = 8.0
_GREETING_S = 2.0


class Finding(NamedTuple):
    """One line of the check's report."""

    verdict: Literal["ok", "note", "problem"]
    subject: str
    text: str


class _Listener:
    """Takes a broker's first message, which has the supplier's closings."""

    def __init__(self, shared: list[Shared]) -> None:
        self.done = asyncio.Event()
        self._shared = shared

    def connected(self, link: Link) -> None:
        pass

    def received(self, link: Link, message: Any) -> None:
        if isinstance(message, Elsewhere):
            self._shared += [*message.shared, *message.unsaved]
        self.done.set()

    def disconnected(self, link: Link) -> None:
        self.done.set()


async def findings(config: HostConfig) -> AsyncIterator[Finding]:
    """Safe while the agent runs: it disturbs neither its connections nor its data."""
    status_file.require_the_agents_user(config)
    shared: list[Shared] = []
    parts = partial(network, shared=shared), vault, audit_log, instances, partial(models, shared=shared)
    for examine in parts:
        for finding in await examine(config):
            yield finding
    if note := config.ignored_setting():
        yield Finding("note", "policy", note)


async def network(config: HostConfig, shared: list[Shared]) -> list[Finding]:
    """Adds to `shared` what the brokers say of the supplier's closings."""
    route = Route(config.proxy, config.ca_file)
    try:
        credentials = config.load_credentials()
        proxies = {route.proxy_for(address) for address in config.brokers.values()}
    except ConvoyError as error:
        return [Finding("problem", "network", str(error))]
    found = [Finding("ok", "credentials", str(credentials.identity))]
    ways = (
        f"through {describe_proxy(proxy)}" if proxy else "none: connections are direct" for proxy in proxies
    )
    found += [Finding("ok", "proxy", way) for way in sorted(ways)]
    try:
        # A second connection under this host's name would take the place of the agent's.
        agent = await _agents_report(config)
    except Unavailable:
        return found + await _brokers(config, credentials, shared)
    shared += agent.shared
    if agent.file_problem:
        found.append(Finding("note", "host.toml", agent.file_problem))
    for name, problem in agent.brokers.items():
        found.append(Finding("problem" if problem else "ok", name, problem or "the agent is connected"))
    return found


async def _agents_report(config: HostConfig) -> status_file.Report:
    """An agent that has just started may not have reported its connections yet."""
    deadline_s = time.monotonic() + _SETTLE_S
    while any((agent := status_file.read(config)).brokers.values()) and time.monotonic() < deadline_s:
        await asyncio.sleep(0.2)
    return agent


async def _brokers(config: HostConfig, credentials: Credentials, shared: list[Shared]) -> list[Finding]:
    """One of the file's that the cluster no longer lists need not answer."""
    reach, latest = Reach(config), await last_listed(config.brokers, credentials)
    found = await asyncio.gather(
        *(
            _broker(name, address, credentials, route_to(name, config, reach), shared)
            for name, address in (config.brokers | latest).items()
        )
    )
    gone = "the cluster no longer lists it; remove it from [brokers]"
    return [
        f if f.verdict == "ok" or f.subject in latest else Finding("note", f.subject, gone) for f in found
    ]


async def _broker(
    name: str, address: str, credentials: Credentials, route: Route, shared: list[Shared]
) -> Finding:
    started_s, listener = time.monotonic(), _Listener(shared)
    try:
        link = await dial(name, address, credentials, listener, ToHost, route)
    except ConvoyError as error:
        return Finding("problem", name, str(error))
    taken_ms = (time.monotonic() - started_s) * 1e3
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(listener.done.wait(), _GREETING_S)
    link.close()
    return Finding("ok", name, f"accepted this host at {address} in {taken_ms:.0f} ms")


async def vault(config: HostConfig) -> list[Finding]:
    storage = Storage(config).vault
    key, data = f"checks/{secrets.token_hex(8)}", secrets.token_bytes(1024)
    try:
        await storage.put(key, data)
        intact = await storage.get(key) == data
        entry = next((each for each in await storage.list("checks") if each.key == key), None)
        await storage.delete([key])
        own, others = await VaultBuilds(config).count_vouchers() if config.shares_vault else (0, 0)
    except VaultDown as error:
        advice = (
            "check the bucket, [s3] and vault_proxy" if config.vault_is_s3 else "check its mount and rights"
        )
        return [
            Finding("problem", "vault", f"{config.vault}: {error}; {advice}. Units will recover by replay")
        ]
    if not (intact and entry):
        return [Finding("problem", "vault", f"{config.vault} does not give back what was just written to it")]
    share_mbit_s = config.link_mbit_s * config.upload_share
    text = f"{config.vault} works; all hosts' uploads together keep within {share_mbit_s:g} Mbit/s"
    found = [Finding("ok", "vault", text)]
    if others:
        text = (
            f"{'some' if own else 'all'} of its builds were stored under another vault_secret than this "
            "host's. Unless you have changed it on all hosts, they differ, and load nothing of each other's"
        )
        found.append(Finding("note" if own else "problem", "vault", text))
    if config.lacks_vault_secret:
        found.append(Finding("note", "vault", NO_VAULT_SECRET))
    elif not config.shares_vault:
        text = (
            "it is not shared, so if this host dies, its units replay from step 0. Use a shared folder or S3"
        )
        found.append(Finding("note", "vault", text))
    if abs(offset_s := entry.modified_s - time.time()) > 300:
        found.append(Finding("note", "vault", f"its clock is {offset_s:+.0f} s from this host's"))
    return found


async def audit_log(config: HostConfig) -> list[Finding]:
    folder = access_log.folder(config)
    nearest = next(path for path in (folder, *folder.parents) if os.path.exists(path))
    if nearest.is_dir() and os.access(nearest, os.W_OK | os.X_OK):
        return [Finding("ok", "audit log", f"{folder} can be written")]
    text = f"{folder} cannot be written; check its mount and rights. Until then this host starts no unit"
    return [Finding("problem", "audit log", text)]


async def instances(config: HostConfig) -> list[Finding]:
    text = "each has its own /tmp, IPC and network, and writes only to its own folders and shared_paths"
    found = [Finding("ok", "instances", text)]
    if refusal := namespaces.refusal():
        text = (
            f"namespaces are refused here ({refusal}), so a model that uses files, sockets or programs runs "
            "only with `unconfined = true`. Allow user namespaces, on Linux 5.12 or later; see docs/fmus.md"
        )
        found = [Finding("note", "instances", text)]
    allowed = [each.access() for each in (config.defaults, *config.policy.values())]
    for host in sorted({host for each in allowed for host, _ in each.forward}):
        try:
            addresses_of(host)
        except OSError as error:
            found.append(Finding("problem", "forward", f"{error}. No instance that lists it can start"))
    shared = {path for each in allowed for path in each.shared_paths}
    return found + [
        Finding("problem", "shared_paths", f"{path} does not exist; make it, as no instance can")
        for path in sorted(shared)
        if not os.path.exists(path)
    ]


async def models(config: HostConfig, shared: Sequence[Shared] = ()) -> list[Finding]:
    advice = "No unit starts on it: the agent unpacks it again. If this recurs, check the disk"
    found = [
        Finding("problem", name, f"{path} is damaged. {advice}")
        for name, path in ModelStore(config.data.absolute() / "models", platform_id()).damage()
    ]
    with tempfile.TemporaryDirectory(prefix="convoy-check-") as scratch:
        config = structs.replace(config, data=Path(scratch), models_in_vault=False)
        config.elsewhere = policy_watcher.beyond_the_file(config, shared)
        library = Library(config, lambda: None)
        await library.refresh()
        if config.close_misspelt(library.held() or set()):
            library.apply_policy()
        library.close()
    found += [Finding("problem", name, problem) for name, problem in sorted(library.problems.items())]
    for offer in library.offers():
        found += _model(config, library, offer)
        found += _policy(config, library, offer, shared)
    if not found:
        found.append(Finding("problem", "models", f"{config.models} holds no .fmu file"))
    return found


def _effect(terms: Terms, model: Model) -> object:
    """Terms that are spelt differently may come to the same for a model."""
    settable = (*model.inputs, *model.parameters)
    return (
        (terms.customers, terms.seats, terms.instances, terms.scouts),
        terms.model_exchange or not (model.own_solver and model.exchange),
        [each.name for each in terms.published(model.parameters)],
        [fits(each.name, terms.values) for each in (*model.parameters, *model.outputs)],
        [fits(each.name, terms.outputs) for each in model.outputs],
        terms.locals,
        [fits(each.name, terms.paths) for each in settable if each.type == "String"],
        [fits(each.name, terms.binaries) for each in settable if each.type == "Binary"],
    )


def _policy(
    config: HostConfig, library: Library, offer: Offered, shared: Sequence[Shared]
) -> Iterator[Finding]:
    name = offer.interface.name
    model = library.prepared(name, offer.interface.sha256).model
    own, label = config.terms_of(name), f"{name}/{offer.interface.sha256}"
    effects = {name: _effect(own, model), label: _effect(unlimited(own), model)}
    shared = [s for s in shared if s.model in effects and _effect(s.terms, model) != effects[s.model]]
    if config.policy_of(name).customers is None:
        yield Finding("problem", name, 'nobody may use it; under [defaults], add customers = ["COMPANY"]')
    for text in closings.limits(config, label, shared):
        yield Finding("problem", name, text)
    for each in shared:
        others = sorted(set(each.hosts) - {config.name})
        if each.model == name and others and own.is_within(each.terms):
            text = f"its policy is wider on {listed(others)}: {closings.differences(own, each.terms)}"
            yield Finding("problem", name, f"{text}. Give all hosts the same policy")


def _model(config: HostConfig, library: Library, offer: Offered) -> Iterator[Finding]:
    interface = offer.interface
    name = interface.name
    prepared = library.prepared(name, interface.sha256)
    model = prepared.model
    if prepared.problem:
        yield Finding("problem", name, f"it is on offer, but with its default parameters {prepared.problem}")
    if prepared.problem and model.access.network == "own" and confinement.is_confined(model):
        yield Finding("note", name, 'it reaches only the servers that it lists as `forward = ["HOST:PORT"]`')
    if not interface.repeatable:
        text = "it gives different results from the same inputs, so no run may use it"
        advice = f"; leave {listed(prepared.differing)} out of its `outputs`" * bool(prepared.differing)
        yield Finding("problem", name, text + advice)
        return
    customers = "every customer" if interface.customers is None else listed(interface.customers) or "nobody"
    recovery = (
        "from images" if model.is_contained else "from snapshots" if interface.exact_state else "by replay"
    )
    yield Finding(
        "ok",
        name,
        f"FMI {interface.fmi_version}, {offer.step_cost_s * 1e6:.1f} µs a step, open to {customers}; "
        f"publishes {len(interface.inputs)} inputs, "
        f"{len(interface.outputs)} of {len(model.outputs)} outputs and "
        f"{len(interface.parameters)} of {len(model.parameters)} parameters, "
        f"{sum(each.start is not None for each in interface.parameters)} with their values; "
        f"recovers {recovery}; "
        f"scouts {'on' if interface.scouts else 'off'}",
    )
    if prepared.model.access.images and prepared.images_problem:
        yield Finding("note", name, f"it has no images: {prepared.images_problem}")
    if model.is_contained and prepared.purity_problem:
        yield Finding(
            "note", name, f"it is not pure, so only second copies use its images: {prepared.purity_problem}"
        )
    if chosen(config.exact_state, name) and not prepared.restores:
        yield Finding("note", name, f"exact_state is ignored: {prepared.restore_problem}")
    if chosen(config.scouts, name) and prepared.scouts_problem:
        yield Finding("note", name, f"it can have no scouts: {prepared.scouts_problem}")
    if model.own_process:
        yield Finding("ok", name, f"each of its units gets a process of its own, as {model.own_process}")
        if not confinement.is_confined(model):
            yield Finding("note", name, "it runs unconfined, so its runs share any fixed path, port or key")
        elif model.access.network == "host" and config.policy_of(name).host_seats != 1:
            text = "its instances share this machine's network. If it uses a fixed port, add `host_seats = 1`"
            yield Finding("note", name, text)
    rules = config.rules_of(name)
    settable = (*interface.inputs, *interface.parameters)
    if closed := [v.name for v in settable if v.type == "Binary" and not rules.opens_binary(v.name)]:
        yield Finding("note", name, f"customers cannot set {listed(closed)} until `binaries` lists them")
    own = config.policy.get(name)
    if lacking := sorted(set((own and own.locals) or ()) - {each.name for each in model.locals}):
        text = "give the full names of local variables that are numbers of a fixed size, and have no clock"
        yield Finding("problem", name, f"locals: it cannot publish {listed(lacking)}; {text}")
    for key, variables in (
        ("parameters", model.parameters),
        ("values", (*model.parameters, *model.outputs)),
        ("outputs", model.outputs),
        ("paths", (*model.parameters, *model.inputs)),
        ("binaries", (*model.parameters, *model.inputs)),
    ):
        known = [variable.name for variable in variables]
        for pattern in getattr(own, key, None) or ():
            if not any(fits(each, [pattern]) for each in known):
                yield Finding(
                    "problem", name, f"{key}: nothing fits {quoted(pattern)}{suggestion(pattern, known)}"
                )
