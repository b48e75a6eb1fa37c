# 473: an undumpable unit lost its guard when another unit of its run ended

**How it showed.** Two units of a run bound addresses that their host could not see. When the first had ended, another run was let in, asked the second's solver, and finished with 2 for 7.
Found by a tester (a model) of fixed ports. It was a hole in the third fix of [241](241-fixed-ports.md).

**Cause.** Only the run's first such unit held the lock of hidden addresses.

**Fix.** Each of the others holds a share: an abstract socket that is named after its run. Whoever takes the lock gives it back if another run has a share. That holds between a machine's agents too.

**Cost.** One reading of `/proc/net/unix` for each taking of that lock.

**Test.** `test_hidden_addresses_stay_a_runs_until_its_last_unit_has_ended` in `tests/host/sandbox/test_ports_in_use.py`.
