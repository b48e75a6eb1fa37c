# 5622: units that read a lent loop lagged far behind it

**Fixed on quiet brokers, and open on busy ones.** **Found by** the tester of [the rarer reviews](../many-links.md), with no fault.

**Seen.** The last runs of a batch of 100 saved nothing for 20 s, against 2 s before, and status blamed a supplier that had been sent no inputs. A stop 16 units after the loop took 56 s, against 17. No row was wrong.

**Cause.** While a loop is lent, its readers' rows move one hop at each review, and a host that lacks CPU is fed at every fifth. Reviews had become up to 5 s apart for every run of a large batch, even on an idle broker.

**Fix.** Only runs whose stages have no readers get the longer gaps, as the exported vehicles do. The others have the earlier rule, which counts the broker's own runs. **Cost:** they lose the saving of 5 points of a broker's time.

**What is left.** That rule gives 1.5 to 3 s on a broker with over 30 runs. Rows outside loops should be heard and passed on with no recall, and flushes be timed in seconds.

**Test.** `test_a_chain_keeps_up_with_the_lent_loop_that_it_reads`. Its busy case is expected to fail.
