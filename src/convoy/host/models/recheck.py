"""Finds the prepared models that are no longer as they were probed."""

import logging
import math
import time
from collections.abc import Mapping
from functools import partial

from convoy.fmi.package import checksums
from convoy.host.models.pins import Key
from convoy.host.models.unpacked import ModelStore, Prepared
from convoy.vault.access import in_thread
from convoy.wire.link.background import Background

logger = logging.getLogger(__name__)

_EVERY_S = 60
_BYTES_S = 1e6  # on average, so a large store is read less often
_RELOAD_S = 30  # until a binary that could not be loaded is tried again, as its library may have come
_UNLOADABLE = "its binary could not be loaded"
_DAMAGED = "its files on this host are damaged"


class Recheck:
    """Now and then it reads all their files, and mends what it can."""

    def __init__(self, store: ModelStore, prepared: Mapping[Key, Prepared]) -> None:
        """Its caller keeps `prepared` up to date."""
        self._store = store
        self._prepared = prepared
        self._due_s = time.monotonic() + _EVERY_S
        self._reload_s = time.monotonic() + _RELOAD_S
        self._spoilt: set[Key] = set()  # found to be beyond mending

    def start_if_due(self, tasks: Background) -> None:
        if time.monotonic() >= self._due_s:
            self._due_s = math.inf
            tasks.start(self._read_all())

    async def _read_all(self) -> None:
        try:
            for key, prepared in list(self._prepared.items()):
                is_sound = await in_thread(partial(self._store.mend, prepared))
                if not is_sound and self._prepared.get(key) is prepared:
                    self._spoilt.add(key)
        except OSError as error:
            logger.debug("the models' files cannot be read just now: %s", error)
        finally:
            files = (file for each in self._prepared.values() for file in each.model.stock.files)
            self._due_s = time.monotonic() + _EVERY_S + sum(file.size_bytes for file in files) / _BYTES_S

    async def flaws(self) -> dict[Key, str]:
        """The versions that must be prepared again, and why. Raises OSError."""
        prepared = dict(self._prepared)
        flaws = await in_thread(
            lambda: {key: why for key, each in prepared.items() if (why := self._flaw(each))}
        )
        unloadable = [key for key, each in prepared.items() if not each.loadable]
        if not unloadable or time.monotonic() >= self._reload_s:
            self._reload_s = time.monotonic() + _RELOAD_S
            flaws |= dict.fromkeys(unloadable, _UNLOADABLE)
        spoilt, self._spoilt = self._spoilt & prepared.keys(), set()
        return flaws | dict.fromkeys(spoilt, _DAMAGED)

    def _flaw(self, prepared: Prepared) -> str | None:
        if checksums.is_beyond_mending(prepared.model):
            return _DAMAGED
        holds = prepared.from_host.holds(self._store.setting)
        return None if holds else "its libraries or its environment have changed"
