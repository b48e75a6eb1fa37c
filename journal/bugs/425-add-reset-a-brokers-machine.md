# 425. `broker replace`, or a second `broker add`, reset a broker's machine

**How it showed.** A broker was added with `--machine north`, and then named in `broker replace`. Its machine became its HOST, so half the new runs got two
replicas on north. When that died, 5 of 12 stalled. Found by a tester (a model) of operating.

**Cause.** The command filled in the default before it asked, and the entry replaces all that is known of a broker.

**Fix.** The broker fills it in: from what it knows of that broker, or else from those with the same HOST. The public address stays too, and the answer names both.

**Cost.** A public address is changed, but no longer dropped, by leaving it out.

**Test.** `test_a_broker_keeps_the_machine_and_public_address_that_a_later_add_leaves_out` in `tests/broker/api/test_operating.py`.
