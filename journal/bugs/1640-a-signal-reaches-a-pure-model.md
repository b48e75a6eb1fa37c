# 1640: A signal from outside reached a model that stayed pure (fixed)

**How it showed.** A model set a flag on SIGINT, as Ctrl-C in its host's terminal would send. Its runner got one, and the run finished with other rows than the reference. Computed twice, it never did. Found by a tester (a model).

**Cause.** The guard hears of no signal. A handler's frame also left unequal bytes on the stack.

**Fix.** A model that imports `signal` or `sigaction` is never watched. Sending each `sigaction` to the guard would be more exact, but a scout's birth makes 64 of them.

**Test.** `test_a_probe_says_why_a_contained_model_is_not_pure`.
