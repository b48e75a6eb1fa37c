# 239. A pause beside a dead broker still shuts customers out while most hosts are away (open)

**How it shows.** One broker of three is dead. Another pauses for 5 s while no host is up, or both pause while half the hosts are out. No customer is
served until most hosts return, the dead broker does, or an operator vouches. Nothing is lost and no answer is wrong. Found by a tester (a model) of the guards.

**Cause.** The [doubt](../doubt.md) that fixed [bug 9](009-written-off-brokers-swallow-a-batch.md). [Bug 152](152-a-pause-shut-every-customer-out.md) spared only a broker that stays in touch with a host.

**Why it stays.** Suppose that the third broker is not dead but cut off, with the hosts, and that an operator writes the other two off there during the
pause. The two see exactly the same: silence from outside, and a gap. If they serve in the one case they serve in the other, and then accept a batch
that the real cluster never has. Only an outsider can tell the cases apart.

| Weighed on paper | Why not |
| --- | --- |
| The broker that did not pause vouches | It was alone throughout, so it may be written off with the other. |
| One host whose link outlived the pause vouches | It may share the paused hypervisor, and then has heard nothing either. A paused hypervisor is just what gets two brokers written off. |
| Doubt only after a longer pause | An override needs no longer absence, so that leaves a window for a lost batch. Making it wait would rest on clocks that a pause can stop. |
| Serve reads only | They would deny the real cluster's new runs, and serve members whom it has revoked. |

**Tried in code.** A majority's answers ended the doubt, in place of every broker's. Customers were then served after either kind of pause. But in both twins, the written-off brokers accepted a batch
that the real cluster never had. So waiting is the only safe thing, as long as one broker can write off two.

Two brokers that are cut off together and never pause do serve on, as [guarantees.md](../../docs/guarantees.md) says. That is no reason to add cases.

**Tests.** In `tests/broker/restore/test_startup_check.py`, `test_a_pause_beside_a_dead_broker_shuts_no_customer_out_while_the_hosts_are_away` is expected to fail.
`test_brokers_that_were_written_off_during_such_a_pause_accept_no_batch` is its twin, which any fix must keep passing.

A tester (a model) checked that argument. It holds, but it guards against written-off brokers that run again, which the guarantees forbid. So the wait is a choice: a batch that such brokers accept is lost, and a wait loses nothing.
