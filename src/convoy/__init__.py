"""Convoy runs one FMI co-simulation out of models that stay on their owners' machines."""

TYPE_CHECKING = False  # workers import this package, and `typing` would cost each of them memory

if TYPE_CHECKING:
    from convoy.client.api import Client

__all__ = ["Client"]


def __getattr__(name: str) -> "type[Client]":
    if name != "Client":
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    from convoy.client.api import Client

    return Client
