"""What the dashboard needs of its broker, so that signing out voids every copy of a cookie."""

from typing import Protocol

from convoy.wire.trust.identity import Identity


class SignOuts(Protocol):
    """The sessions that their users have ended, at any broker."""

    def has(self, user: Identity, session: str) -> bool: ...

    async def add(self, user: Identity, session: str) -> None:
        """Returns once a majority knows, or raises Unavailable."""
