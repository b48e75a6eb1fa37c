# 162: a long delay's history was loaded in one go

**How it showed.** Found by reading. A new master read all the rows that a run's delays reach back to, up to 256 MB, in one call: 0.6 s from memory for one run.
A copy that was restored from a snapshot made it do the same again, and so could one that sent saved rows again.

**Fix.** A history of over 16 MiB is loaded in slices of that size, one at each tick, before the run is built or the copy is fed. Meanwhile status waits, as for an election.
Rows that are only compared need no history.

**Cost.** The longest history takes 15 slices, of at most 0.14 s on a busy machine. By the ticks' pace that adds about a second to such a run's takeover, and three to a restore.
On a fleet, a run with 240 MB of history saved again within 2.6 s of its master's death, and never showed `stalled`.
A broker loads for one run at a time.

A stop's stay outside its limit is read back in slices too: see [205](205-a-takeover-froze-on-a-stop.md).

**Test.** `test_a_long_delays_history_is_loaded_in_slices` in `tests/master/test_long_work.py`.
