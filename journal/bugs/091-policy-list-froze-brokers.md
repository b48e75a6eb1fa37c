# A policy that named 1,400 outputs froze every broker

**How it showed.** Found by the directed tests of 0.4.0. One `convoy models` silenced all three brokers for 19 s or more.

**Cause.** Each name was a regular expression, and the cache held 1,024, so each was compiled again for every variable. Any host's
offer or loss also threw away all that had been worked out.

**Fix.** Plain names go in a set, and wildcards in one expression. Those have the limits of a scenario's patterns; a model past them
is named and left out. A version is narrowed again only when its terms change.

**Cost.** A model with over 5,000 patterns with wildcards, or 10,000,000 pairs of one and a variable, is not offered.

**Test.** `test_a_policy_that_lists_names_needs_no_pattern_and_is_applied_once` in `tests/broker/directory/test_catalogue.py`, and
`test_a_policy_with_too_many_wildcards_closes_only_its_model` in `tests/host/models/test_unfit_models.py`.
