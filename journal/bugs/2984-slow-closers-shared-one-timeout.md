# 2984: The reference gave all its models one timeout to end in

**Who found it.** A tester (a model) of the fixes to native code.

**How it showed.** Four units took 3 s each in `Terminate`, with a timeout of 8 s. Two lost their closing logs.

**Cause.** They end in turn.

**Fix.** Each adds a timeout.

**Cost.** A model that never ends holds the reference up for so much longer.

**Test.** `test_nor_is_it_lost_if_many_models_end_slowly`.
