# 625: a model gets the host's library in place of one that it brings

**Fixed for OpenSSL, and open for the libraries that 0.4.0 had loaded too.**

**How it showed.** A model brought OpenSSL 3.6, and got the host's 3.0. It could not be loaded, or finished with other values. 0.4.0 ran it. Found by a tester (a model) of rows.

**Cause.** The loader reuses any library that is loaded under the same `SONAME`. Workers had come to import `hashlib`, which loads libcrypto.

**Fix.** Workers, probes and the reference no longer import it. The names of locks are hashed by xxHash.

**Cost.** The host's libcrypto now counts in the platform of a model that loads it by itself, as a Python model does with `hashlib`.

**Still open.** `libz`, `libbz2`, `liblzma`, `libffi` and `libuuid` are loaded by modules of Python that a worker needs, or are linked into it. No fix was tried.
Renaming the instance's copy means editing each library that needs it, and its list of versions. A refusal would stop models that work with either build.

**Test.** `test_a_model_gets_the_library_that_it_brings` in `tests/fmi/sandbox/test_plugins.py`, expected to fail for `libz`.
