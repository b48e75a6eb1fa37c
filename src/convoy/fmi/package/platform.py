"""Names what, apart from a model and its inputs, decides the bits of its results."""

import functools
import hashlib
import math
import os
import struct

from convoy.fmi._native import maths_features

_FUNCTIONS = (
    math.exp, math.expm1, math.exp2, math.log, math.log2, math.log10, math.log1p, math.sin, math.cos,
    math.tan, math.atan, math.sinh, math.cosh, math.tanh, math.asinh, math.erf, math.erfc, math.cbrt,
    lambda x: math.pow(x, 1.7), lambda x: math.atan2(x, 1.3), lambda x: math.asin(x / 8),
    lambda x: math.acos(x / 8),
)  # fmt: skip
_SAMPLES = 500


@functools.cache
def platform_id() -> str:
    """Such as `x86_64+avx+avx2+fma/glibc-2.36/1a2b3c4d`.

    The last part digests what the maths library answers, not its file, so that a security update of the
    C library keeps a host on its platform and a patched or preloaded maths function does not.
    """
    arguments = [(index + 0.37) * 7.9 / _SAMPLES for index in range(_SAMPLES)]
    answers = [function(x) for function in _FUNCTIONS for x in arguments]
    digest = hashlib.sha256(struct.pack(f"<{len(answers)}d", *answers)).hexdigest()[:8]
    machine = "+".join([os.uname().machine, *maths_features().split()])
    library = (os.confstr("CS_GNU_LIBC_VERSION") or "").replace(" ", "-")
    return f"{machine}/{library}/{digest}"
