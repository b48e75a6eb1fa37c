# 4025: With its own network, a model can miss a server that no probe calls (open)

**How it shows.** With `network = "own"` and no `forward`, a model first calls a server after its probe's steps, or only with other parameters. It goes on without, on every host.

**Cause.** Its runs are not watched, as a timer can interrupt a watched call.

**Fix.** None. [The options](../open-models.md#servers-821) give other models wrong rows. One `forward` entry turns the watch on.

**Test.** `test_a_model_with_its_own_network_does_not_finish_without_a_server_that_no_probe_called`, which is expected to fail.
