# 3141: One cut link kept a revoked host at work

**Who found it.** The tester (a model) who checked a record against every promise.

**How it showed.** A broker that had lost the directory's master kept a revoked host's link, and saved its rows. As it reached more hosts than the others, they handed it their runs.

**Cause.** That of [3140](3140-one-cut-link-hid-pauses-and-cancellations.md).

**Fix.** The same: such a broker leads nothing, and is not fit to.

**Cost.** None beyond that.

**Test.** `test_it_leads_nothing_until_the_link_is_back`.
