# 347: a port that a probe did without can matter in a run

**How it showed.** A model goes on if its port is in use, and needs that only with other than its default parameters. Beside another instance, it finishes with other rows.
Found by a model that read the code of [fixed ports](../fixed-ports.md).

**Cause.** Such a model is told that its port is in use, so that one with a port for a debugger is not limited ([302](302-an-optional-port-stalled-a-run.md)). It is ended only if it then connects there.

**Open.** `host_seats = 1` avoids it. Making such an instance wait was not built: every model with a port for a debugger would run one at a time again.

**Tests.** `test_a_port_that_the_probe_did_without_may_matter_with_other_parameters`, expected to fail, in `tests/host/test_sockets_as_usual.py`.
