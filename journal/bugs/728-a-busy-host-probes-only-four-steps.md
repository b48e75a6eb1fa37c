# 728. A busy host could end its probe after four steps, and offer a model differently from its peers

**How it showed.** In one `make test` on two cores, the dashboard's fixture waited 600 s for a model to be counted on both of its supplier's hosts. Both listed it, and no log had an error.
Found by a tester (a model).

**Cause.** The directory held two versions of that one build, which differed only in `exact_state`. The model gives a NaN at step 5. One host's probe had recorded that, and so denied it snapshots,
as it does any model that fails within 20 rows. The other's had recorded no problem. A probe took four steps, and more only within 20 ms by the clock, so one wait for a core could end it before the failure.
The catalogue counts the hosts whose offer equals the current version, and so counted one. Placement goes by build and platform, and is not affected.

**Built, and taken out.** A probe could overrun its budget by a second to reach step 20, the last that this rule looks at. The test below then passed, but
`test_a_host_serves_from_behind_it_and_no_marker_reaches_a_broker` failed twice of twice, as its slow model got no snapshots. By reading, a probe now reached the step at which that model fails on its defaults.
So the fix took snapshots from slow models that have them today, to mend a count. It also left a pause of over a second, and whatever a model first shows between steps 20 and 100.

**Fix.** The other way round: only a failure in the four steps that every probe takes costs a model its snapshots. And hosts are counted by build and platform, as placement does, so no other finding of a probe can change the count.

**Tests.** `test_a_pause_does_not_change_whether_a_model_may_have_snapshots` in `tests/fmi/run/test_state.py`, and `test_hosts_are_counted_by_build_and_platform`.
The fixture's own hang was not reproduced.

**What failed.** The first guess was a lost offer or statement of terms. The directory had every statement of both hosts.

**Later.** `test_a_model_is_counted_on_a_busy_host_and_on_an_idle_one` reproduces the hang on a fleet if the fix is taken out. What a busy probe misses is bug 2264.
