# 3590: A deletion waits for an unanswered read-back

**Closed,** as [brokers now only add to an archive](../add-only-archive.md). The rest is how it stood before.

**Who found it.** Seed 64 of `sim.archive`, which fails both with and without the fixes of bugs 3422 and 3501.

**How it shows.** A batch was deleted before it was sealed. 90 s later its files were still in both archives, and its trouble was "most machines must read it back; b2: no answer".

**Likely cause.** A read-back waits 80 s for a broker that has died, and the batch then rests for up to 60 s. This is from reading the code. No fix was tried.

**Test.** `test_a_deletion_does_not_wait_for_an_unanswered_read_back`, expected to fail.
