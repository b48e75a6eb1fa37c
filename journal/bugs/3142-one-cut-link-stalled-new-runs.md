# 3142: One cut link stalled new runs

**Who found it.** The tester (a model) who checked a record against every promise.

**How it showed.** Four of six new runs were given to a broker that could not learn of their batch, and stalled until the link was back. Its older runs got no seats.

**Cause.** That of [3140](3140-one-cut-link-hid-pauses-and-cancellations.md).

**Fix.** The same. It hands over logs that it has not begun to lead, too.

**Cost.** None beyond that.

**Test.** `test_it_leads_nothing_until_the_link_is_back`.
