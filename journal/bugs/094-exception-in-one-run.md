# An exception left a run half changed

**How it showed.** With an empty array between two units of a scouted group, a run whose model failed stayed `running` at step 0,
and its broker logged 333 internal errors. An exception on a host's message closed that host's link, which all runs share.
Whoever awaited a coroutine that had crashed waited for ever. Found by the directed tests of 0.4.0.

**Cause.** An empty array has the cell at which the next output would begin, and the solver refused that as a signal. Beyond
that, nothing dealt with the run that an exception had passed through.

**Fix.** `Masters` drops such a run without calling any more of its code. Once its last record is saved, it is built again from its
log, as by a new master (`master/leadership.py`), and without scouts if they raised or it is the second time. After three faults with
no rows between them, or ten in all, it fails. A crashed coroutine raises `Crashed` in those that await it. Empty arrays are no
signals, and a loop that only they close has no scouts; that case raised too.

**Cost.** A host that sends nonsense for a run now fails that run, and is named in its error. Before, it lost its link.

**Test.** `tests/master/test_faults.py`, the two on empty arrays in `test_odd_sizes.py`, and `tests/broker/test_tasks.py`.

**Tried.** On paper, giving up the log so that another broker takes the run. The count of faults would then have to be saved by the
code that is failing.
