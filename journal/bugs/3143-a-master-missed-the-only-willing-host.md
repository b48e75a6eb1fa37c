# 3143: A master that missed the only willing host kept its runs

**Who found it.** The tester (a model) who checked a record against every promise.

**How it showed.** One of a supplier's two hosts was drained, and the other lost its link to one broker. That broker's runs stalled for as long, and blamed the supplier. It took ten hosts in all, as a broker is fit with nine tenths of them.

**Cause.** A supplier counted as heard if any of its hosts was.

**Fix.** Heartbeats count the hosts that are heard of each supplier. After 5 s, a run that waits for a supplier goes to a broker that hears more of its hosts, and no fewer of its other suppliers'. So it cannot go back and forth. Two brokers that each miss as many hosts still keep their runs.

**Cost.** A number for each supplier in a heartbeat that has changed.

**Test.** `test_a_master_that_misses_the_only_willing_host_hands_its_runs_over`.
