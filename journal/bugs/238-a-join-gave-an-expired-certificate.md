# 238. A join gave an expired certificate

**How it showed.** Found by a tester (a model) of the guards. One broker's clock was 400 days behind. A newcomer who joined through it had spent the invitation and the name on an expired certificate.

**Cause.** The certificate was dated by that broker's clock alone.

**Fix.** It is valid by the cluster's time of the enrolment as well.

**Cost.** None.

**Test.** `tests/broker/directory/test_identities.py`: `test_a_newcomers_certificate_is_valid_by_the_clusters_time`.
