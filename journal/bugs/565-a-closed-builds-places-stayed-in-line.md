# 565. Places for a build that had been closed stayed in line, and held up their customer's other runs

**How it showed.** A host whose `data` was restored offered a closed build for a second or two, until a broker had told it better ([545](545-restored-host-data-opens-a-closed-build.md)). Runs that pinned the build in that time stayed `queued`
with no note, and so did that customer's next run, of the new build. Found by a tester (a model) of that fix.

**Cause.** A host judged a place again only when its policy changed. A place that it now refused outright passed for one whose customer is at its quota.

**Fix.** With each new offer, a host gives up the places in line that it would no longer take. Their masters look again, and fail the run if it is refused. Until then such a place holds up no other.

**Cost.** One check of each waiting place for each offer. A run that is submitted in that second is still accepted, and then fails with the refusal before any step, like one that is submitted just as its model is closed.

**Not chosen.** Ending the build's instances at once, as a change of policy does: the host has not yet heard which runs pin the build, and would fail those.

**Tests.** By this bug's number, in `tests/host/admission/test_reservations.py` and `tests/master/test_seats.py`.
