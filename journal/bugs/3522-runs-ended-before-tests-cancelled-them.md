# 3522: Runs finished before two tests cancelled them

**Who found it.** A run of the suite with twelve workers on twelve cores. The second test failed once each cancellation was delayed by 2 s on purpose.

**How it showed.** `submit --wait` exited with 0 for a batch that the test had cancelled.

**Cause.** The tests were wrong. With scouts their run takes under 8 s, and they first run six commands.

**Fix.** They submit with `--no-scouts`, as their neighbour does, so the run needs 20,000 round trips. The refusal of a key with other options is now shown by leaving that flag out. Nothing else changed.

**Cost.** None.

**Test.** `tests/promises/test_requests_are_decided_once.py`.
