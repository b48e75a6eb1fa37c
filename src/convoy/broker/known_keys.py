"""The members' keys that a broker knows, which outlast the intermediate that certified them."""

import asyncio
import logging

from convoy.broker.api.members import Membership
from convoy.broker.directory.kept_list import KeptList
from convoy.broker.directory.state import Directory
from convoy.errors import Refused
from convoy.wire.trust.identity import ISSUED_FILE, Certificate, Credentials, read_issued
from convoy.wire.trust.key_files import read
from convoy.wire.trust.revocation import Key

log = logging.getLogger(__name__)

_LOOK_S = 2.0


class KnownKeys:
    """They are in the directory, in `issued.pem`, and in a list that no restore of `data` reaches."""

    def __init__(self, credentials: Credentials, directory: Directory, membership: Membership) -> None:
        self._credentials, self._directory, self._membership = credentials, directory, membership
        self.kept = KeptList(credentials.folder / "keys.json", list[Key])
        self._oldest = 0  # the directory's first intermediate that is not void
        self._expect(read_issued(credentials))

    def has(self, key: Key) -> bool:
        return self._directory.keys.has(key) or key in self.kept.all

    def void_replaced_intermediates(self) -> None:
        """Keeps their keys first, and gives the directory back those that it has lost."""
        recorded = self._directory.keys
        if (oldest := recorded.oldest_intermediate(self._directory.brokers)) > self._oldest:
            self._oldest = oldest
            self.kept.add(recorded.certified_before(oldest))
            for key in self.kept.all:
                if not recorded.has(key):
                    self._membership.note(key)
            self._credentials.void_before(oldest)

    async def follow_issued(self) -> None:
        """Takes up each `issued.pem` that the operator copies in, for ever."""
        path, taken, problem = self._credentials.folder / ISSUED_FILE, b"", ""
        while True:
            await asyncio.sleep(_LOOK_S)
            try:
                if (found := await asyncio.to_thread(lambda: read(path) if path.exists() else b"")) != taken:
                    self._expect(await asyncio.to_thread(read_issued, self._credentials))
                    taken, problem = found, ""
            except (OSError, Refused) as error:
                if str(error) != problem:
                    log.error("%s", problem := str(error))

    def _expect(self, issued: list[Certificate]) -> None:
        self._membership.expect(each.holder for each in issued)
        for each in issued:
            self._membership.note(each.record())
