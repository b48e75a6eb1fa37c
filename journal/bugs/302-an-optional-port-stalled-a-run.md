# 302: two models with one optional port stalled a run for ever

**How it showed.** Two models each open the same port for a debugger if they can, and never need it. A run of both was accepted, and stalled at its start.
Four units of one were refused on two hosts. Both had been accepted before the fix of 241. Found by a tester (a model) of the fix of [241](241-fixed-ports.md).

**Cause.** The probe frees a model only if it binds another address when refused.

**Open.** No fix was tried.

**Test.** `test_a_run_of_two_models_with_one_optional_port_is_refused_or_finishes` in `tests/host/test_fixed_ports.py`, expected to fail.
