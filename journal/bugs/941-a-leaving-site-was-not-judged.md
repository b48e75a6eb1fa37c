# 941. `broker list` did not judge a site that was being retired (fixed, never released)

**How it showed.** A cluster gained sites, and the live one that had two of the directory's three members was retired at once. `broker list` said that the cluster survived the loss of any one site.

**Cause.** It judged the sites that are to hold logs, and not those that do.

**Fix.** It judges the site of every listed broker.

**Test.** `test_a_site_that_is_being_retired_is_vital_while_it_has_a_majority` in `tests/broker/upkeep/test_sites.py`.
