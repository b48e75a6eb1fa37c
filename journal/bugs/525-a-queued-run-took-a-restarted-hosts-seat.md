# 525. After a host's restart, a queued run took the seat of a run under way

**How it showed.** A run had the only seat, and others waited. With `host_seats`, its host was restarted. With `seats`, both hosts were down for 16 s and the other came back first.
A queued run got the seat, and the first stalled until that one ended. Found by a tester (a model) of the core.

**Cause.** Both were races with the recovery. Nothing kept a host's own seats through its restart, and a silent host's shared seats lapsed after 15 s even if no host could take its groups.

**Fix.** A host grants queued runs no seats of a model in the first 3 s that it offers it. Its memory was lost in the same race, so a host that finds its `status.json` holds back every model so. So does one whose first broker already has a statement of its terms, which covers an empty disk. A silent host's seats count until some host of its supplier has been back for 5.5 s.

**Cost.** The first run of a model with seats waits up to 3 s after a host's start, and any queued run after a restart.

On a fleet with eight queued runs, one of them took an emptied host's memory at its fourth restart. With the broker's word, none did in five.
Holding back runs at every start would do the same, but cost each new fleet's first run 3 s.

**Since.** Seats are [owned by their runs](../seats.md#one-record), so only the hold for memory is left. It now lasts for as long as the restarted host prepares a model that an unfinished run pins,
unless that has failed before or its probe waits for other runs' seats. So one broken file stops no host.

**Tests.** `test_a_host_that_starts_again_keeps_its_seat_for_the_run_that_had_it` in `tests/master/test_seats.py`, and the next three.
