# 3403: A broker whose file lists fewer archives kept its share of the work

**Who found it.** A tester (a model) of the fix of bug 2962, by reading. A test on the fake clock confirmed it.

**How it showed.** With one of two archives left out of one `broker.toml`, that broker's batches stayed on the brokers. While the other archive was down, it took all batches, and their logs were dropped for a single copy.

**Cause.** The handicap counted what a broker missed of its own list.

**Fix.** It counts what a broker sees. Between brokers that see as much, the longer list wins, or the second case would have stayed.

**Cost.** A dead or misspelt archive in any one broker's file keeps new batches on the brokers. `convoy broker list` names it.

**Test.** `test_a_broker_whose_file_lists_fewer_archives_leaves_the_work_to_the_others`.
