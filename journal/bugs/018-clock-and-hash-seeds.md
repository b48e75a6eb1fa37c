# 18: seeds that the probe did not see

**How it showed.** Eight of eight models with `srand(time(0))` passed their host's probe, though `qualify` refused them. A PythonFMU
model that loops over a set ended at five different values in six runs, with a restart of its host between each two.
Found by the directed tests of 0.4.0.

**Cause.** The probe's two instances started within one second; only `qualify` paused. Workers inherited a random hash seed from their nursery.

**Fix.** Both make their second trial through one function, which waits for the clock's next second. Workers, probes and the
reference get their environment from `fmi/environment.py`, which pins `PYTHONHASHSEED`.

Skipping the pause for libraries that import no clock was not built: a helper program or a C++ library reads one as well.

**Cost.** A probe takes a second where it took a quarter, once for each build and host. A seed from the minute or the date still passes it.

**Test.** `tests/fmi/probe/test_repeating.py`.
