"""The signals in an MDF file's raw CAN or LIN frames."""

from typing import Any

from asammdf.blocks.v4_constants import FLAG_AT_EMBEDDED

from convoy.scenario import mdf_formulas


def decode(mdf: Any) -> None:
    """Adds a channel for each signal of the databases in the file, whose formulas must be taken over by now.

    The library would look for any other database, and for an LDF, by its name, and take what it finds there.
    """
    if mdf.version < "4":
        return
    usable = {
        index
        for index, each in enumerate(mdf.attachments)
        if each.flags & FLAG_AT_EMBEDDED and each.file_name.lower().endswith((".dbc", ".arxml"))
    }
    for group in mdf.groups:
        for channel in group.channels:
            if channel.attachment not in usable:
                channel.attachment = None
    mdf._mdf._process_bus_logging()
    mdf_formulas.take_over(mdf)
