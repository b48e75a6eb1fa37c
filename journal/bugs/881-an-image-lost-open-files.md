# 881: An image lost some open files

**How it showed.** After a restore, a deleted file that was open twice had become two files, and had lost its mode and time. Descriptor 901 was gone, and a host's file in place of the standard input was `/dev/null`.
On a fleet, wrong rows were saved, and the run failed as if its model did not repeat itself. Only root could restore a file that was open for writing but read-only by its mode. Found by a tester (a model) of runners.

**Fix.** An image has each deleted file once. No model gets descriptor 901. Only the worker's own output is left out. Modes are set once the files are open.

**Test.** Under `tests/fmi/runner`, by this bug's number.
