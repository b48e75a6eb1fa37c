# 306: a model that waits for its solver hung in the probe's refused trial

**How it showed.** The model tries to connect until its solver answers. `fleet up` took 71 s with one host and 130 s with three, where it had taken 8 s. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The trial whose `bind` is refused had all of `hang_timeout_s`.

**Fix.** That trial counts as hung after 5 s plus three times the slowest trial so far. A hang there only means that the model is limited.

**Cost.** A model that tries its port for longer than that, and only then takes another, is limited too.

**Test.** `test_the_probe_of_a_model_that_waits_for_its_solver_is_shorter_than_a_hang` in `tests/host/sandbox/test_fixed_ports.py`.
