"""What a bearer token for /v1 stands for. Brokers store only its hash."""

from typing import Literal

from msgspec import Struct

from convoy.wire.trust.identity import Identity

Scope = Literal["read", "submit"]  # the second includes the first
MOST_DAYS = 365
LABEL_CHARACTERS = 100


class Token(Struct, frozen=True):
    """It acts as its owner, within its scope. It is stored."""

    id: str
    owner: Identity
    scope: Scope
    expires_at: float
    label: str


def token_id(sha256: str) -> str:
    return f"t{sha256[:12]}"
