"""`unshuffle` for a client that has no native module. native/rows.c describes the format."""


def unshuffle(count: int, cells: int, planes: bytes, with_beats: bool = False, /) -> bytes:
    import numpy as np

    by_plane = np.frombuffer(planes, np.uint8).reshape(8, cells, count + with_beats)
    codes = np.stack(list(by_plane), axis=-1).view("<u8")[..., 0]
    values = (codes[:, :count] >> 1) ^ -(codes[:, :count] & 1)
    values[:, 1:] = values[:, 1:].cumsum(axis=1)
    values = values.cumsum(axis=1)
    if with_beats:
        first, period = ((half + 1).astype(np.int64) for half in np.divmod(codes[:, count:], 1 << 32))
        values = np.take_along_axis(values, np.maximum((np.arange(count) - first) // period + 1, 0), axis=1)
    return bytes(values.T.copy().tobytes())
