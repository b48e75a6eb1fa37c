# 2600: A run that gave up its seats was not next in line

Found by a tester of the promises. A run stalled for a cut-off supplier, and gave its only seat to another after 60 s. The supplier returned, and the other ended 29 s later. The seat then went to a newer run of lower priority, for over an hour.

**Cause.** A run that gives up its seats rests for 60 s, so that it does not take them straight back. It did so even when its stall was over.

**Fix.** A run that lacks a host needs no rest, as it asks for no seats until one is back.

**Cost.** A supplier that comes and goes lets such a run take its seats each time. A run that stalled beside willing hosts, as when its workers keep dying, still rests: nothing shows that its trouble is over.

**Test.** `test_a_run_that_gave_up_its_seats_is_next_as_soon_as_its_supplier_is_back` in `tests/master/test_seats.py`.
