# After a broker's restart, a busy host lost its link for ever

**How it showed.** Found by the directed tests of 0.4.0. A host with 56 runs sent all its unsaved rows again, passed the 1 GiB at which
a link is closed, dialled, and began again.

**Cause.** Limits were for each copy, and nothing limited their sum. The agent read its workers as fast as they wrote. The other
direction had the same flaw: 8 MiB might be in flight to each of any number of copies.

**Fix.** A link has a budget of 4 MiB. Beyond it the agent stops reading each worker that answers, so the rows stay with the worker,
and reads them all again once half is free. Each gets one read a round, so a small run is not starved. The wait does not count as a
hang, and a worker that dies meanwhile is read to its end first. Towards a host whose link is full, a master keeps one block under
way for each copy: its answer brings the next, so nothing needs waking.

**Cost.** A link still holds up to 256 KiB for each copy beyond its budget.

**Test.** `test_workers_wait_for_a_full_link_and_go_on_when_it_has_room` in `tests/host/links/test_full_links_fleet.py`, and
`test_over_a_full_link_a_copy_has_one_block_under_way_and_still_catches_up` in `tests/master/test_long_replays.py`.
