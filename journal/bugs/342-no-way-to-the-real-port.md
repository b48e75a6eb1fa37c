# 342: no setting gave a model its real port

**How it showed.** A model always opened its port, and was called there only with some parameters. It finished with 0 in every row, even with `host_seats = 1`.
Found by a tester (a model) of [stand-ins for ports](../fixed-ports.md), before any release had them.

**Cause.** Its probe had the same rows with a stand-in, which overruled the setting.

**Fix.** Stand-ins are gone. That page has the cost.

**Tests.** `test_a_port_that_only_some_parameters_use` in `tests/host/sandbox/test_sockets_as_usual.py`.
