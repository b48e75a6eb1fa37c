# 621: a wrapper that asks for a version crashed

**How it showed.** A library's own `y1` called what `dlvsym(RTLD_NEXT, ...)` gave, which was NULL. Found while trying to break the second fix of [488](488-libc-before-an-indirect-library.md), before any release had it.

**Cause.** The fixes of [486](486-a-wrapper-of-libm-crashed.md) and 488 covered only `dlsym`.

**Fix.** `dlvsym` is answered in the same way. It has the same cost.

**Tests.** Those with `BY_VERSION` in `tests/fmi/sandbox/test_libc_names.py`.
