# Runs at commit 572dd92, where it is bench/chunking.py.
"""Fixed-size against content-defined chunks: how much of a second snapshot must be uploaded.

python bench/chunking.py
"""

import random
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from convoy.vault import chunks
from convoy.vault.share import REQUEST_BYTES

SIZE_BYTES = 50_000_000
PAGE_BYTES = 4096
Splitter = Callable[[Path], Iterator[bytes]]


def fixed(size_bytes: int) -> Splitter:
    def split(file: Path) -> Iterator[bytes]:
        with file.open("rb") as stream:
            yield from iter(lambda: stream.read(size_bytes), b"")

    return split


def gear(file: Path) -> Iterator[bytes]:
    """The usual rolling hash, over 16 bytes, with the product's limits. numpy stands in for native code."""
    data = file.read_bytes()
    hashes = np.random.default_rng(0).integers(0, 1 << 16, 256, np.uint16)[np.frombuffer(data, np.uint8)]
    for shift in (1, 2, 4, 8):
        hashes[shift:] += hashes[:-shift] << shift
    anchors = np.append(np.flatnonzero(hashes == 0), len(data))
    start = 0
    while start < len(data):
        after = min(np.searchsorted(anchors, start + chunks.MIN_BYTES), len(anchors) - 1)
        end = min(anchors[after], start + chunks.MAX_BYTES)
        yield data[start:end]
        start = end


def cases() -> Iterator[tuple[str, bytes, bytes]]:
    noise = random.Random(1).randbytes
    state, third = noise(SIZE_BYTES), SIZE_BYTES // 3
    yield "a third changes in place", state, noise(third) + state[third:]
    yield "and grows by 13 bytes", state, noise(third + 13) + state[third:]
    counts = np.random.default_rng(1).integers(0, 50, SIZE_BYTES // 8).astype(np.float64).tobytes()
    yield "the same, in doubles that hold small integers", counts, noise(third + 13) + counts[third:]
    for share in (0.001, 1 / 3):
        changed = bytearray(state)
        pages = range(0, SIZE_BYTES - PAGE_BYTES, PAGE_BYTES)
        for page in random.Random(2).sample(pages, round(len(pages) * share)):
            changed[page : page + PAGE_BYTES] = noise(PAGE_BYTES)
        yield f"{share:.1%} of the pages, scattered", state, bytes(changed)


def main() -> None:
    splitters = {f"fixed {kib} KiB": fixed(kib << 10) for kib in (16, 160, 1024)}
    splitters |= {"anchor": chunks.split, "gear": gear}
    print("MB uploaded (objects)", *splitters, sep=" | ")
    with tempfile.TemporaryDirectory() as folder:
        old, new = Path(folder, "old"), Path(folder, "new")
        for name, before, after in cases():
            old.write_bytes(before)
            new.write_bytes(after)
            cells = []
            for split in splitters.values():
                sent = set(split(new)) - set(split(old))
                sent_bytes = sum(len(chunks.seal(chunk)) + REQUEST_BYTES for chunk in sent)
                cells.append(f"{sent_bytes / 1e6:.1f} ({len(sent)})")
            print(name, *cells, sep=" | ")
        speeds = []
        for split in splitters.values():
            started_s = time.process_time()
            for chunk in split(old):
                chunks.digest(chunk)
            speeds.append(f"{(time.process_time() - started_s) * 1e3:.0f}")
        print("CPU ms to cut and hash 50 MB", *speeds, sep=" | ")


if __name__ == "__main__":
    main()
