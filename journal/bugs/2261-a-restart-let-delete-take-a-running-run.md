# 2261: A broker's restart let `delete` take a running run

**Who found it.** The whole-system simulator, with seed 2000185 at a71f06b5.

**How it showed.** A run went on with two of its three brokers, as the third's disk was full. One of the two crashed. Half a second after the run's last record, a `delete` that had been sent before the crash was granted.
It should have been refused.

**Cause.** A run that a full disk and a dead broker have stalled may be deleted, as it cannot be cancelled. One look decided that, however brief the outage.

**Fix.** The run must be stalled so at four looks, a second apart.

**Cost.** Such a deletion takes 3 s longer. An outage of over 3 s beside a full disk still lets a customer's own `delete` take a run that has not ended, by design.

**Not taken.** Requiring that full disks alone stall the run. With one broker dead for good, nothing could then free the full disk.

**Test.** `test_a_run_beside_a_full_disk_is_not_deleted_while_a_broker_restarts`. The seed passes at its commit with the fix.
