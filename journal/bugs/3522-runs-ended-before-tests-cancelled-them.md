# 3522: Runs finished before two tests cancelled them

**Who found it.** A run of the suite with twelve workers on twelve cores. The second test failed once each cancellation was delayed by 2 s on purpose.

**How it showed.** `submit --wait` exited with 0 for a batch that the test had cancelled.

**Cause.** The tests were wrong. With scouts their run takes under 8 s, and they first run six commands.

**Fix.** They submit with `--no-scouts`, as their neighbour does, so the run needs 20,000 round trips. The refusal of a key with other options is now shown by leaving that flag out. Nothing else changed.

**Cost.** None.

**Test.** `tests/promises/test_requests_are_decided_once.py`.

**Suspects.** With every fault delayed by 2 s on crowded cores, two more tests lacked the recoveries that they expect, probably as their kills came too late: `test_a_loop_with_windows_models_has_scouts_and_keeps_every_bit_through_a_kill` and `test_they_give_what_fmpy_gives_in_every_format`. Both passed without that delay, and are unchanged.
