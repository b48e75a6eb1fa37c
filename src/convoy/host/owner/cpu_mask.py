"""Hiding CPU features from the C library, so that unlike machines choose the same maths routines."""

import os
import sys
from collections.abc import Sequence

_TUNABLES = "GLIBC_TUNABLES"
_HWCAPS = "glibc.cpu.hwcaps="


def restart_masked(features: Sequence[str]) -> None:
    """Replaces this process by a masked one, unless it is one. The C library reads the mask only at start."""
    if not features:
        return
    mask = _HWCAPS + ",".join(f"-{feature.upper()}" for feature in features)
    tunables = [each for each in os.environ.get(_TUNABLES, "").split(":") if each]
    if mask not in tunables:
        others = [each for each in tunables if not each.startswith(_HWCAPS)]
        sys.stdout.flush()
        os.execve(sys.executable, sys.orig_argv, os.environ | {_TUNABLES: ":".join([*others, mask])})
