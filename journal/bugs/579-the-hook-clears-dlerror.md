# 579: the start-up hook clears the loader's last message

**How it showed.** A Python model's library had a `dlopen` fail, and called `iconv_open` before `dlerror`, which then gave null. Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** libc loads a module for the conversion, and leaves the message alone. But the module's start-up code calls our hook, which ends with `dlerror()` to drop the errors of its own lookups.

**Still open.** No fix was tried. Each `dlsym` in the hook clears the message too, so it would have to leave libc's own modules alone.

**Test.** An expected failure in `tests/fmi/test_libc_names.py`.
