# 302: two models with one optional port stalled a run for ever

**How it showed.** Two models each open the same port for a debugger if they can, and never need it. A run of both was accepted, and stalled at its start.
Four units of one were refused on two hosts. Both had been accepted before the fix of 241. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The probe frees a model only if it binds another address when refused.

**Fix.** A model is not limited if it gives the same rows when refused, never connects to the address in any trial, has no problem in its first trial, and
has no other process at the end of that. The last keeps the limit for a solver that starts early and is asked only after the probe's steps.

**Cost.** A model whose solver is a thread of its own, and is first asked after the probe's steps, is no longer limited ([347](347-an-optional-port-mattered.md)).

**Second fix.** A run of two models that do need one port, on one machine, was still accepted and waited for ever.
Now a lock tells whether another unit of the same run has it. A run that meets this as it starts, on each host that has the model, fails and says why.

**Third fix.** A run still stalled if two of its units first bound one port in a step. Now a rebuilt copy's clash counts too. So that a machine's death does not fail a run,
the group must have clashed on every host that has its model, away or not, with no step in between, and while the run has none but working copies.

**Tests.** `tests/host/sandbox/test_real_ports.py`.
