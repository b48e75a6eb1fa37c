# 2700: A refusal that overtook its host's offer failed a run

Found by a review of how offers are sent. They go in the bulk lane, and a large one in parts, so a host's other messages can overtake them.

**How it showed.** On the fake clock, a host took a model off offer for 5 s, as it does to probe it again, and its offers took 2 s. A run that was submitted just then failed: "this host does not offer you".

**Cause.** The master asked by the old offer, and took the host's `Declined` for final.

**Fix.** That of [2340](2340-a-short-closing-fails-waiting-runs.md): no single refusal is final, and a new offer voids it. Holding `Declined` back behind the offer would not have done, as a `Reserve` and an offer can also cross.

A `Ledger` that overtakes an offer does no harm, by a reading of `master/placement/seating.py`. It carries its own quotas, and an offer drops only the ledger of an earlier connection.

**Cost.** As for 2340.

**Test.** `test_a_refusal_that_overtakes_its_hosts_offer_fails_no_run` in `tests/broker/admission/test_admission.py`.
