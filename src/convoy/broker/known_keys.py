"""The members' keys that a broker knows, which outlast the intermediate that certified them."""

import asyncio
import logging
import time

from convoy.broker.api.members import Membership
from convoy.broker.directory.kept_keys import KeptKeys
from convoy.broker.directory.keys import KeyRecord
from convoy.broker.directory.state import Directory
from convoy.errors import Refused
from convoy.wire.link.renewal import Renewer
from convoy.wire.trust.identity import ISSUED_FILE, Certificate, Credentials, read_issued
from convoy.wire.trust.key_files import read
from convoy.wire.trust.revocation import Holder, Key

log = logging.getLogger(__name__)

_LOOK_S = 2.0


class KnownKeys:
    """They are in the directory, in `issued.pem`, and in a list that no restore of `data` reaches."""

    def __init__(self, credentials: Credentials, directory: Directory, membership: Membership) -> None:
        self._credentials, self._directory, self._membership = credentials, directory, membership
        self.kept = KeptKeys(credentials)
        self._copied = 0  # of the directory's records
        membership.recall(list(self.kept.records.in_order))
        self._expect(read_issued(credentials))

    def serve(self, renewer: Renewer) -> None:
        renewer.record = renewer.record_replaced = self.note
        renewer.is_recorded, renewer.has_held, renewer.heir_of = self.has, self.has_held, self.heir_of

    def note(self, record: KeyRecord) -> None:
        self.kept.add([record])
        self._membership.note(record)

    def has(self, key: Key) -> bool:
        """An enrolment counts as the record of its key, if the broker that certified that left none."""
        if recorded := self._of(key.company, key.name, key.first_sha256):
            return key in recorded
        holders = self._directory.identities.holders_of(key.company, key.name)
        first_keys = ((each.role, each.key_sha256, each.key_sha256) for each in holders)
        return (key.role, key.first_sha256, key.sha256) in first_keys

    def has_held(self, holder: Holder, sha256: str) -> bool:
        return any(
            (key.role, key.sha256) == (holder.role, sha256) and key.expires_unix_s > time.time()
            for key in self._of(holder.company, holder.name, holder.key_sha256)
        )

    def _of(self, company: str, name: str, first_sha256: str) -> list[Key]:
        keys = self._directory.keys.of(company, name) | self.kept.records.of(company, name)
        return [key for key in keys if key.first_sha256 == first_sha256]

    def heir_of(self, sha256: str) -> str | None:
        recorded = self._directory.keys.heirs.get(sha256)
        return recorded or self.kept.records.heirs.get(sha256, recorded)

    def follow_directory(self) -> None:
        """Keeps its new records, and voids the intermediates that all brokers have replaced."""
        recorded = self._directory.keys
        self.kept.add(recorded.in_order[self._copied :])
        self._copied = len(recorded.in_order)
        self._credentials.void_before(recorded.oldest_intermediate(self._directory.brokers))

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
