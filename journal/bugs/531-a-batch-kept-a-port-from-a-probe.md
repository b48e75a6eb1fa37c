# 531. A batch kept a fixed port from the probe of a new build

**How it showed.** A model with a fixed port was replaced during a batch. Each run took the port within 50 ms of the last, so the probe waited for its whole timeout of a minute. Found by reading, and then a test.

**Cause.** A probe queued for a seat only under a limit that the owner had set, and not under the `host_seats = 1` that a fixed port implies.

**Fix.** It queues under that too, if any build of the model that the host knows has a fixed port (`Library.host_seats`).

**Test.** `test_a_batch_does_not_keep_a_fixed_port_from_the_probe_of_a_new_build` in `tests/host/admission/test_seats_and_probes_fleet.py`.
