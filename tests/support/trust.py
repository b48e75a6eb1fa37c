"""Parties with real credentials that tests play themselves, and fleets of the test FMUs."""

import asyncio
from contextlib import asynccontextmanager, contextmanager

import tomli_w
from msgspec import structs
from support.fleets import Night
from support.gate import Gate
from support.net import Recorder
from support.waiting import until

from convoy.client.api import Client
from convoy.fleet import configs
from convoy.fleet.fleet import Fleet
from convoy.fleet.layout import AUTHORITY_FOLDER
from convoy.scenario.model.definition import Scenario, Unit, Wire
from convoy.scenario.model.interface import CELL_BYTES, Interface, Variable
from convoy.wire import _native
from convoy.wire.formats.row_deltas import unpack_rows
from convoy.wire.link.dialer import dial
from convoy.wire.link.route import Route
from convoy.wire.messages import stepping as st
from convoy.wire.messages.hosting import Load, Offer, Offered, Pulse
from convoy.wire.trust.authority import Authority
from convoy.wire.trust.identity import Identity

STEP_S = 0.01


@contextmanager
def fleet_of(folder, suppliers, brokers=1, held_at=None):
    """Each supplier's FMUs are in `folder/models/SUPPLIER`. With one broker, all runs share a master."""
    tables = {
        name: {"hosts": 1, "round_trip_ms": 2, "cores": 16, "models": f"models/{name}"} | keys
        for name, keys in suppliers.items()
    }
    (folder / "fleet.toml").write_text(tomli_w.dumps({"brokers": {"count": brokers}, "suppliers": tables}))
    if gate := held_at and Gate(folder, held_at):
        gate.join([])
    with Fleet.up(folder / "fleet.toml", folder / "fleet") as fleet, Client(fleet.profile) as client:
        yield Night(folder, [], fleet, client, gate)


def scenario(name, steps, units, wires=()):
    """`units` has a model, or a model and its parameters, for each name."""
    pairs = {key: (unit, {}) if isinstance(unit, str) else unit for key, unit in units.items()}
    return Scenario(
        name=name,
        origin=name,
        step_s=STEP_S,
        stop_s=steps * STEP_S,
        units={key: Unit(model, parameters) for key, (model, parameters) in pairs.items()},
        connections=tuple(Wire(*wire) for wire in wires),
    )


def customer(night, company):
    profile = night.folder / f"{company}.toml"
    authority = Authority.load(night.fleet.folder / AUTHORITY_FOLDER)
    identity = Identity("customer", company, "engineer")
    configs.write_client(profile, authority, identity, night.fleet.layout.brokers, {"proxy": ""})
    return Client(profile)


async def connect(night, identity, handler=None, message_type=object):
    authority = Authority.load(night.fleet.folder / AUTHORITY_FOLDER)
    credentials = authority.issue(identity, night.folder / "parties" / identity.company / identity.name)
    address = night.fleet.layout.brokers["broker-1"]
    return await dial("broker-1", address, credentials, handler or Recorder(), message_type, Route(""))


def still_model(supplier, **changes):
    """What a Player offers."""
    variables = (Variable("u"),), (Variable("y"),)
    return structs.replace(
        Interface(supplier, "still", "0" * 64, "any", "3.0", *variables, scouts=True), **changes
    )


class Player(Recorder):
    """A host whose outputs are always zero. All that it says passes through `alter` first."""

    def __init__(self, supplier, alter):
        super().__init__()
        self.supplier = supplier
        self.alter = alter
        self.specs, self.turns = {}, {}  # by copy

    def say(self, message):
        self.links[0].send(self.alter(message))

    def connected(self, link):
        super().connected(link)
        self.say(Offer([Offered(still_model(self.supplier), 1e-6, 1 << 20)], 4.0, 1 << 30))

    def received(self, link, message):
        super().received(link, message)
        if type(message) is st.Start:
            self.turns[message.copy] = message.turn
        match message:
            case Pulse():
                self.say(Load(message.sent_s, 0.1, busy_cores=0.1, units=1))
            case st.Reserve():
                self.specs[message.copy] = message.spec
                self.say(st.Reserved(message.copy, True))
            case st.Start(beginning=st.Beginning()):
                self.say(st.Attached(message.copy, message.turn, 0, 0, 0))
            case st.Exchange(copy=copy, steps=True):
                digest = _native.digest(1, 1, message.inputs)
                self.say(st.Outputs(copy, self.turns[copy], 1, 1, self._zeros(copy, 1), digest, 1e-6, False))
                self.say(st.Reading(copy, self._zeros(copy, 1), False))
            case st.Start() | st.Exchange():
                self.say(st.Reading(message.copy, self._zeros(message.copy, 1), False))
            case st.Inputs(copy=copy, first_step=first, count=count):
                rows, digest = self._zeros(copy, count), _native.digest(first, count, self.inputs_of(message))
                rows = st.fingerprint(rows) if message.bulk else rows
                self.say(st.Outputs(copy, message.turn, first, count, rows, digest, 1e-6, message.bulk))
                self.say(st.Outlook(copy, 0.1))
            case st.Guess() if message.count:
                self.say(st.Scouted(message.copy, message.turn, 0, b"", 1e-6, number=message.number))

    def inputs_of(self, block):
        if type(block) is st.Exchange:
            return block.inputs if block.steps else b""
        return unpack_rows(self.specs[block.copy].input_cells, block.count, block.rows)

    def _zeros(self, copy, count):
        return bytes(count * self.specs[copy].output_cells * CELL_BYTES)


@asynccontextmanager
async def playing(night, supplier, alter=lambda message: message, number=1):
    player = Player(supplier, alter)
    link = await connect(night, Identity("host", supplier, f"{supplier}-{number}"), player, st.ToHost)
    try:
        yield player
    finally:
        link.close()


async def offered(night, model):
    await asyncio.to_thread(until, lambda: night.client.models().hosts.get(model))
