"""A channel's raw samples, as an MDF file's records hold them."""

from typing import Any

import numpy as np
from asammdf.blocks import v4_constants

from convoy.errors import Refused
from convoy.scenario.read.mdf import bus_frames

_SIGNED_BY_MOTOROLA_TYPE = {9: False, 10: True}  # of MDF 3's big-endian integers


def read(mdf: Any, group: int, index: int) -> Any:
    """Invalid ones too. The library's `select` would fill missing records with whatever is in memory."""
    channel, count = mdf.groups[group].channels[index], mdf.groups[group].channel_group.cycles_nr
    bits = channel.bit_count
    # The library swaps the two bytes of an MDF 3 big-endian field that straddles them with 8 bits or fewer.
    # So such a field is read with the bits above it.
    is_big_endian = mdf.version < "4" and channel.data_type in _SIGNED_BY_MOTOROLA_TYPE
    if straddles := is_big_endian and bits <= 8 < bits + channel.start_offset % 8:
        channel.bit_count = 16 - channel.start_offset % 8
    raw = mdf.get(group=group, index=index, raw=True, ignore_invalidation_bits=True)
    if len(raw.samples) != count:
        raise Refused(
            f"the file holds {len(raw.samples):,} of its records, but states {count:,}; it is cut or damaged"
        )
    if mdf.version >= "4" and channel.channel_type in v4_constants.VIRTUAL_TYPES:
        # Its code is the record's index, which the library miscounts after the first piece of a large group.
        raw.samples = np.arange(count, dtype=raw.samples.dtype)
    if straddles:
        channel.bit_count, is_signed = bits, _SIGNED_BY_MOTOROLA_TYPE[channel.data_type]
        raw.samples = bus_frames.signed(raw.samples, bits) if is_signed else raw.samples & (1 << bits) - 1
    return raw
