"""Whether the other brokers have removed this one.

Its own directory cannot say so, since the others no longer talk to it. It would go on giving
callers stale answers, where they should try another broker. So it notes who has refused it, in a file
beside its store, and still knows that when it is started alone.
"""

import logging
from collections.abc import Callable, Collection
from pathlib import Path

from convoy.wire.link.dialer import Dialer
from convoy.wire.trust.key_files import write_secret

log = logging.getLogger(__name__)

_NOTE = "removed-by"


def dismissal(broker: str) -> str:
    """The words with which the others refuse it."""
    return f"{broker} was removed from the cluster; stop it for good"


class Standing:
    """Whether this broker must turn its callers away."""

    def __init__(self, broker: str, data: Path) -> None:
        self.dismissal = dismissal(broker)
        self._note = data / _NOTE
        self._dismissed_by = set(
            self._note.read_text(errors="replace").split() if self._note.exists() else ()
        )
        if self._dismissed_by:
            log.error("%s says that %s", self._note, self.dismissal)

    @property
    def dismissed(self) -> bool:
        return bool(self._dismissed_by)

    def review(self, dialers: Collection[Dialer], is_removed: Callable[[str], bool]) -> None:
        """A peer's refusal stands until that peer takes a link again, or is removed. Silence lifts none."""
        refusing = {each.name for each in dialers if each.problem and self.dismissal in str(each.problem)}
        linked = {each.name for each in dialers if each.link}
        peers = {name for name in (self._dismissed_by | refusing) - linked if not is_removed(name)}
        if peers != self._dismissed_by:
            self._dismissed_by = peers
            try:
                write_secret(self._note, "\n".join(sorted(peers)).encode())
            except OSError as error:
                log.error("cannot write %s, so a restart would forget it: %s", self._note, error.strerror)
