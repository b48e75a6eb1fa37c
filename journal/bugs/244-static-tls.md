# 244: units in one process ran out of static thread-local storage

**How it showed.** Four units of a model with 800 bytes of initial-exec thread-local data were wired into a loop. The third could not be loaded
("cannot allocate memory in static TLS block"), so the run stalled for ever and `convoy reference` failed. Found by a tester (a model) of rows.

**Cause.** Each unit has its own copy of its library, and each copy takes from one small block that glibc reserves when the process starts.
`fmi/sharing.py` looked only at imports.

**Fix.** A library with a relocation that asks for a fixed offset from the thread pointer gets a process for each unit. The relocation is what
the loader acts on; the flag `DF_STATIC_TLS` only announces it. Enlarging the block with a glibc tunable would only move the limit.

**Cost.** That of [bug 16](016-units-shared-a-process.md), for such models alone.

**Tests.** `test_units_do_not_compete_for_static_thread_local_storage` in `tests/host/sandbox/test_own_processes.py`, and `tests/fmi/sandbox/test_sharing.py`.
