# A large initial exchange was never saved

**How it showed.** A ring of 140 units with 460 values each ran until its master died. Its heir then failed 120 assertions, closed
hosts' links as often, and never went on. Found by the directed tests of 0.4.0.

**Cause.** The exchange has an input row for each round, and a ring takes a round for each unit: 72 MB here, and a record holds
65 MiB. The append raised after the run had begun, so it saved rows with no exchange before them.

**Fix.** An exchange over 4 MiB is compressed and written in parts, followed by an EXCHANGE record that names them. Parts that a
dead master left without that record are ignored. An append that raises now drops the run: see [94](094-exception-in-one-run.md).

**Cost.** A new kind of record, which earlier releases cannot read.

**Test.** The two on the exchange in `tests/master/test_odd_sizes.py`.
