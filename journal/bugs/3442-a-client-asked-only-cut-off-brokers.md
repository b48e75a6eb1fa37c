# 3442: A client asked two cut-off brokers in turn, and never dialled a sound one

**Found by** a tester of partial cuts between sites.

**How it showed.** With 9 brokers in 3 sites and one link cut, 5 of 32 commands ended with "the cluster did not answer", and called the sound brokers silent.

**Cause.** A session preferred any linked broker that had rested for 0.25 s to dialling another. A cut-off broker takes seconds to fail, so of two, one had always rested.

**Fix.** No broker is asked again until each one without a link has been dialled for this request. Dialling also goes on beside each repeat, which finds a broker that has come back.
Repeats do not wait for dials to end, or a silent address would hold them up.

**Cost.** A repeat can wait up to 0.16 s for each silent broker, once a request. Each cut-off broker that is asked still takes its seconds to fail.

**Test.** `test_brokers_that_keep_failing_do_not_keep_a_sound_one_from_being_asked` failed without the fix.
The tester's case now has 0 failures in 32 commands, of which the slowest took 19 s.

**Open.** Each cut-off broker takes 6 s to fail, so four in a row still use up a request's time. `test_many_cut_off_brokers_in_a_row_do_not_use_up_the_timeout` is expected to fail.
Asking all brokers at once after a failure was weighed and not built: each would then work on a large submission just when the cluster is in trouble.
