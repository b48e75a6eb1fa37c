"""A cache that threads share, bounded by the sizes that its users state."""

import threading
from collections import OrderedDict
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")

_ENTRY_BYTES = 400


class Cache(Generic[K, V]):
    """Forgets what was used longest ago."""

    def __init__(self, limit_bytes: int) -> None:
        self.size_bytes = 0
        self._limit_bytes = limit_bytes
        self._entries: OrderedDict[K, tuple[V, int]] = OrderedDict()
        self._lock = threading.Lock()

    def get(self, key: K) -> V | None:
        with self._lock:
            if key not in self._entries:
                return None
            self._entries.move_to_end(key)
            return self._entries[key][0]

    def put(self, key: K, value: V, size_bytes: int) -> None:
        with self._lock:
            if key in self._entries:
                self.size_bytes -= self._entries.pop(key)[1]
            self._entries[key] = (value, size_bytes + _ENTRY_BYTES)
            self.size_bytes += size_bytes + _ENTRY_BYTES
            while self.size_bytes > self._limit_bytes:
                self.size_bytes -= self._entries.popitem(last=False)[1][1]
