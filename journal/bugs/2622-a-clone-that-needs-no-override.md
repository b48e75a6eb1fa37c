# 2622: a clone that needs no override passes for the archive's owner

**Open.** What is left of 2110. Current clones of all brokers, which nothing halts, can delete from the archive until the real cluster next marks it.

**Cause.** They see what the real brokers see after a power cut. Only a claim after every such start would tell the two apart. That was not tried.

**Test.** `test_a_clone_that_needs_no_override_deletes_nothing_while_the_real_brokers_are_down` is expected to fail.
