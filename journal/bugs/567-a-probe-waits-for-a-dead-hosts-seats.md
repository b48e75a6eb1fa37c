# 567. A probe waited 15 s for a dead host's seats, and so held up their recovery

**How it showed.** `convoy fleet chaos --seed 93105 --seats 4 --brokers 5 --seconds 90` broke "others go on". One host came back with an empty disk, and the other, which held all seats, then died.
In a script the run stalled for 18 s, and for 5 s if the disk was kept. No row was wrong or lost. Found by a tester (a model) who checked the promises.

**Cause.** A silent host's seats were kept for 15 s from all but recoveries (`master/placement/seating.py`). A probe is none, but the recovery needs the probe first.

**Fix.** They are not kept while no host that is heard offers any build of the model. Neither a queued run nor a recovery could take them then, so the probe gets them.
As soon as a host offers the model they are kept again, which hands them on to the recovery. The script's run now goes on after 6 s.

**Cost.** If the silent host was only cut off, the probe is over the limit beside its idle instances, as the recovery would be (bug 109).

**Since.** The probe still waited 15 s if a host offered another build, or drained. Seats are now [owned by their runs](../seats.md#one-record), so the 15 s are gone.
A probe gets a silent host's seats after 3 s, or after 5.5 s if another host could rebuild its units at once.

**Tests.** `test_a_probe_gets_a_dead_hosts_seat_as_soon_as_a_recovery_would` in `tests/master/test_seats.py`, and the next two.
