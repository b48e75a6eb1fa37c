# 2723: A slow group that is not pure was never compared before saving

**Who found it.** A tester (a model) of [early second copies](../comparing-before-saving.md). We had seen the gap while designing them, and had given our test a shorter round trip instead of closing it.

**How it showed.** At 16 steps a second, as in a loop without scouts at 60 ms, a host's error was saved and failed the run, three times of three.

**Cause.** A second copy stayed 64 steps behind, so that a stall would not find both at one step, where a model's watchdog would fire alike. That was 4 s, and saving waits for 2.5 s.

**Fix.** It stays behind by the steps of the working copy's last second, at least by its slowest unit's stride, and at most by 64. Most of that distance holds through a stall: 13 steps of 16 on the fake clock.

**Cost.** A slow model that looks at its watchdog less than once a second can now meet a stall in the same look in both copies. It took one look in 64 steps before.

**Tests.** `test_a_host_that_errs_for_a_moment_costs_only_time`, now at 60 ms for every kind of model. `test_a_trailing_copy_is_on_another_host_keeps_its_distance_and_takes_no_snapshots` asks for a second's steps instead of 64, and now also during a stall.
