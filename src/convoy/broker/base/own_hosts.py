"""What a broker takes from a host on a customer's machine: its offers and its copies' rows, and no more.

Such a host leaves nothing in the directory, and has no say in anything that concerns other companies.
"""

from msgspec.structs import replace

from convoy.errors import Refused
from convoy.scenario.model.interface import Interface
from convoy.scenario.model.own_models import company_of
from convoy.text import quoted
from convoy.wire.messages.hosting import Interfaces, Limits, Load, Offer
from convoy.wire.messages.stepping import ForCopy, FromHost, Strays

MOST_HOSTS = 32  # of one person, at once
OFFER_BYTES = 32 << 20  # of all those


def screened(message: FromHost) -> FromHost | None:
    """None for a message that only a supplier may send. An offer loses its terms and its seats."""
    if isinstance(message, Offer):
        models = [replace(each, seats=None, shared_seats=None, limits=Limits()) for each in message.models]
        return Offer(models, message.cores, message.memory_bytes, surroundings=message.surroundings)
    return message if isinstance(message, ForCopy | Load | Interfaces | Strays) else None


def require_private(interface: Interface) -> None:
    """A scout would be sent trial values of suppliers' models, which no row shows."""
    if interface.customers not in ((), (company_of(interface.supplier),)) or interface.scouts:
        raise Refused(f"{quoted(interface.name)} may be open only to its own company, and have no scouts")
