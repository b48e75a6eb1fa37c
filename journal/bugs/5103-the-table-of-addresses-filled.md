# 5103: The watch on sockets failed a run after 2,047 addresses

**Who found it.** A tester of the limits.

**How it showed.** A model asked its licence daemon every 50 steps, from a socket with a new name each time. Its run failed at step 102,301 for calling an unlisted server. With `network` set, an unlisted server after that point was missed.

**Cause.** The notes lay in a table of 2,048, and the last one said that an address could not be told.

**Fix.** Python takes the notes out as it judges them, and their room grows meanwhile.

**Cost.** An address is judged again after each command in which it is used. The name of each socket that an instance has bound is still kept until it ends.

**Test.** `tests/fmi/sandbox/test_many_addresses.py`.
