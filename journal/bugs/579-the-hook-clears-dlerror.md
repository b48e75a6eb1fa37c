# 579: the start-up hook cleared the loader's last message

**How it showed.** A model's library had a `dlopen` fail, and called `iconv_open` before `dlerror`, which then gave null. Found by a tester (a model) of the fixes of bugs 481 and 487, before any release had it.

**Cause.** libc loads a module for the conversion, and leaves the message alone. But the module's start-up code calls our hook, which ended with `dlerror()` to drop the errors of its own lookups.

**Fix.** Each lookup drops its own error, and the hook makes none for such a module: the addresses of libc's variables are looked up once, beforehand.

**What remains,** from reading the code. The message is still lost if the model defines a name of libc that the module uses.

**Test.** `test_the_loaders_message_outlasts_a_library_that_libc_loads` in `tests/fmi/sandbox/test_libc_names.py`.
