"""How much the brokers remember of a supplier's models. One past that is known while a host offers it."""

from collections import Counter
from collections.abc import Iterable, Iterator

SUPPLIER_BYTES = 512 << 20  # twice what one host may offer. Every broker must forget at the same entry
_MODEL_BYTES = 16 << 10  # counted for each model besides its versions, so that tiny ones have a limit too

Versions = tuple[bytes, ...]


def supplier_of(model: str) -> str:
    return model.partition("/")[0]


def _size_bytes(versions: Versions) -> int:
    return _MODEL_BYTES + sum(map(len, versions))


def fitting(models: Iterable[tuple[str, Versions]]) -> Iterator[tuple[str, Versions]]:
    """Of each supplier, the first that fit into its quota together."""
    used_bytes: Counter[str] = Counter()
    for model, versions in models:
        supplier, size_bytes = supplier_of(model), _size_bytes(versions)
        if used_bytes[supplier] + size_bytes <= SUPPLIER_BYTES:
            used_bytes[supplier] += size_bytes
            yield model, versions


class Remembered:
    """The directory's models. A supplier's oldest make room for its new ones."""

    def __init__(self) -> None:
        self.models: dict[str, Versions] = {}
        self.seconded: dict[str, tuple[tuple[str, str], ...]] = {}  # of some of those, as in `Seconded`
        self._by_supplier: dict[str, dict[str, None]] = {}  # oldest first
        self._used_bytes: Counter[str] = Counter()

    def of(self, supplier: str) -> list[str]:
        return list(self._by_supplier.get(supplier, ()))

    def add(self, model: str, versions: Versions) -> None:
        self._discard_versions(model)
        supplier = supplier_of(model)
        own = self._by_supplier.setdefault(supplier, {})
        self.models[model], own[model] = versions, None
        self._used_bytes[supplier] += _size_bytes(versions)
        while self._used_bytes[supplier] > SUPPLIER_BYTES:
            self.discard(next(iter(own)))

    def discard(self, model: str) -> None:
        self._discard_versions(model)
        self.seconded.pop(model, None)

    def _discard_versions(self, model: str) -> None:
        if model in self.models:
            del self._by_supplier[supplier_of(model)][model]
            self._used_bytes[supplier_of(model)] -= _size_bytes(self.models.pop(model))
