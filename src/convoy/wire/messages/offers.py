"""Which models a host's offer may hold, and how a large one travels.

The host judges each model, so that its owner is told what is left out. The broker judges them again.
"""

import math
from collections.abc import Mapping

import msgspec

from convoy import capabilities
from convoy.errors import Refused
from convoy.scenario.model import limits
from convoy.scenario.model.interface import Interface, Variable
from convoy.text import quoted
from convoy.wire.messages.access_policy import Statement, Terms
from convoy.wire.messages.hosting import Build, Offer, Offered

MAX_MODELS = 5000  # that one host offers
MAX_INTERFACE_BYTES = 4 << 20
MAX_OFFER_BYTES = 256 << 20  # of all its interfaces
MAX_STATEMENT_BYTES = 4 << 20  # of its terms for all its models
MAX_WHOLE_STATEMENT_BYTES = 16 << 20  # with its builds' labels and its owner's acts
PART_BYTES = 1 << 20
LISTING_BYTES = 1 << 10  # what a broker counts for each host that offers a model
_MAX_DIMENSIONS = 64
MAX_NAMING_CHARACTERS = 1024  # a broker keeps these decoded. A file's name has at most 255
_ADVICE = "publish fewer `values`, `parameters` or `outputs`"


class Malformed(Refused):
    """No FMU has such variables."""


def build_of(interface: Interface) -> Build:
    return interface.name, interface.sha256


def most_cost_bytes(size_bytes: int) -> int:
    """The most room that a broker counts for an interface of this size, which it holds with its outputs."""
    return LISTING_BYTES + 2 * size_bytes


def weigh(interface: Interface) -> int:
    """Its size in bytes. Raises Refused if no offer may hold it."""
    size_bytes = len(msgspec.msgpack.encode(interface))
    limits.require(size_bytes, MAX_INTERFACE_BYTES, "bytes of published names and start values", _ADVICE)
    naming = len(interface.name) + len(interface.sha256) + len(interface.platform)
    limits.require(naming, MAX_NAMING_CHARACTERS, "characters of name, hash and platform")
    for others in (
        interface.outputs + interface.locals,
        interface.parameters,
    ):  # an output's start value is a parameter
        variables = (*interface.inputs, *others)
        if len({each.name for each in variables}) < len(variables) or not all(map(_is_sound, variables)):
            raise Malformed(f"the variables of {quoted(interface.name)} are malformed")
    return size_bytes


def _is_sound(variable: Variable) -> bool:
    """A false size would shift other suppliers' signals in a row, and an odd start would upset clients."""
    elements = math.prod(variable.shape) if len(variable.shape) <= _MAX_DIMENSIONS else -1
    if min((elements, variable.cells, *variable.shape)) < 0:
        return False
    if len(variable.sized_by) not in (0, len(variable.shape)):
        return False
    if not all(each.factor and math.isfinite(each.factor + each.offset) for each in variable.display_units):
        return False
    if variable.type in ("String", "Binary") and elements:
        fits = variable.cells >= elements and not variable.cells % elements
    else:
        fits = variable.cells == elements
    starts = variable.start if isinstance(variable.start, list | tuple) else [variable.start]
    return fits and all(issubclass(kind, int | float | str | bytes | None) for kind in set(map(type, starts)))


class OfferBudget:
    """The models of one offer, as they are gathered."""

    def __init__(self) -> None:
        self.models: list[Offered] = []
        self._size_bytes = 0

    def add(self, offered: Offered, size_bytes: int) -> None:
        """Raises Refused if there is no room for it."""
        limits.require(len(self.models) + 1, MAX_MODELS, "models on one host")
        total_bytes = self._size_bytes + size_bytes
        limits.require(total_bytes, MAX_OFFER_BYTES, "bytes of interfaces on one host", _ADVICE)
        self.models.append(offered)
        self._size_bytes = total_bytes


class Output(msgspec.Struct, array_like=True, gc=False):
    """What a master needs to know of an output."""

    name: str
    shape: tuple[int, ...]
    cells: int


class Kept(Offered, kw_only=True):
    """As a broker keeps it for placement. Its interface has no variables, customers or free text.

    Decoded, those would take up to 20 times their size. One emoji makes a text take 4 bytes a character.
    """

    encoded_outputs: bytes


def kept(interface: Interface) -> tuple[Interface, bytes]:
    """The interface and the outputs of a `Kept`."""
    bare = msgspec.structs.replace(interface, inputs=(), outputs=(), parameters=(), locals=(), customers=())
    bare = msgspec.structs.replace(bare, description="", version="", fmi_version="", scouts_problem=None)
    return bare, msgspec.msgpack.encode(_outputs(interface))


def outputs_of(offered: Offered) -> list[Output]:
    if isinstance(offered, Kept):
        return msgspec.msgpack.decode(offered.encoded_outputs, type=list[Output])
    return _outputs(offered.interface)


def _outputs(interface: Interface) -> list[Output]:
    return [Output(each.name, each.shape, each.cells) for each in interface.outputs]


def stated(terms: Mapping[str, Terms], absent: tuple[str, ...] = ()) -> dict[str, Terms]:
    """By model, what a statement has room for. The longest give way first, to terms that admit nobody."""
    fitting, closed = dict(terms), Terms()
    excess_bytes = len(msgspec.msgpack.encode(Statement(1 << 52, fitting, absent))) - MAX_STATEMENT_BYTES
    if excess_bytes > 0:
        sizes = {model: len(msgspec.msgpack.encode(each)) for model, each in terms.items()}
        for model in sorted(sizes, key=sizes.__getitem__, reverse=True):
            if excess_bytes > 0:
                fitting[model] = closed
                excess_bytes -= sizes[model] - len(msgspec.msgpack.encode(closed))
    return fitting


def with_needs(offer: Offer) -> Offer:
    """Each interface then says what it takes to read it rightly."""

    def marked(offered: Offered) -> Offered:
        interface = msgspec.structs.replace(offered.interface, needs=capabilities.needs(offered))
        return msgspec.structs.replace(offered, interface=interface) if interface.needs else offered

    return msgspec.structs.replace(offer, models=list(map(marked, offer.models)))
