# 544. After the upgrade, an earlier revocation made the brokers forget a supplier's models

**How it showed.** Found by a tester (a model) of operating. A retired host had been revoked on 0.4.0. The upgraded brokers refused its supplier's models as unknown until another of its hosts had dialled them.

**Cause.** Since [bug 82](082-what-a-revoked-supplier-sent-stayed.md), a revocation deletes its host's models, and the other hosts' offers record them again. That also applied to the entries of 0.4.0, which had no reason to record any again.

**Fix.** A revocation of an earlier release sets the models aside. They return if another host of that release held them then, or stated them later.

**Cost.** Those that stay aside take memory, though nobody is shown them.

**Test.** `test_a_revocation_of_an_earlier_release_keeps_the_models_that_another_host_holds` in `tests/broker/directory/test_identities.py`.
