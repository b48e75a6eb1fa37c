"""What a library's exported names say of it, on Linux or Windows. They come as a text, one to a line."""

import re

from convoy.fmi.package.model import Binary

DO_STEP, SET_TIME = "DoStep", "SetTime"  # co-simulation has only the first, and model exchange the second


def prefixes(exports: str, function: str) -> list[str]:
    """What stands before "fmi" in the names of that function."""
    return re.findall(rf"(?m)^(.*)fmi[23]{function}$", exports)


def with_exports(path: str, exports: str) -> Binary:
    of_exchange = prefixes(exports, SET_TIME)
    prefix = min(prefixes(exports, DO_STEP) or of_exchange, key=len, default="")
    return Binary(path, prefix, has_exchange=prefix in of_exchange)
