# 882: A restore changed a model's user and host name

**How it showed.** A model that names a file after `getuid()` in each step lost it when another user restored its image. Found by a tester (a model) of runners.

**Fix.** The guard answers with the user, group and `uname` of the runner's birth, as it did with its pid.

**Test.** Under `tests/fmi/runner`, by this bug's number.
