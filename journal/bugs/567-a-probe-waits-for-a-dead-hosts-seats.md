# 567. A probe waits 15 s for a dead host's seats, and so holds up their recovery (open)

**How it shows.** `convoy fleet chaos --seed 93105 --seats 4 --brokers 5 --seconds 90` broke "others go on". One host came back with an empty disk, and the other, which held all seats, then died.
In a script the run stalled for 18 s, and for 5 s if the disk was kept. No row is wrong or lost. Found by a tester (a model) who checked the promises.

**Cause.** A silent host's seats are kept for 15 s from all but recoveries (`master/placement/seating.py`). A probe is none, but the recovery needs the probe first.

**Not tried.** A probe could get those seats after 3 s. It would then have to hand them on to the recovery, and not keep them from one on a third host.

**Test.** One case of `test_a_probe_gets_a_dead_hosts_seat_as_soon_as_a_recovery_would` in `tests/master/test_seats.py` is expected to fail.
