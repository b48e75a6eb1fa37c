# 625: a model gets the host's library in place of one that it brings

**How it showed.** A model brought OpenSSL 3.6, and got the host's 3.0. It could not be loaded, or finished with other values. 0.4.0 ran it. Found by a tester (a model) of rows.

**Cause.** The loader reuses any library that is loaded under the same `SONAME`. Workers had come to import `hashlib`, which loads libcrypto.

**Fix.** Workers, probes and the reference no longer import it. The names of locks are hashed by xxHash.

**Cost.** The host's libcrypto now counts in the platform of a model that loads it by itself, as a Python model does with `hashlib`.

**Closed in 0.6.0.** `libz`, `libbz2`, `liblzma`, `libffi` and `libuuid` are loaded by Python. A model that brings and needs any library whose name its process has loaded is now [refused](../refusing-names.md).

**Tests.** `tests/fmi/sandbox/test_brought.py`, and `test_a_model_gets_the_library_that_it_brings` in `test_plugins.py`.
