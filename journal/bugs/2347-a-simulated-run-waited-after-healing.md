# 2347: A simulated run waited for two brokers after healing

**Open.** Found by a review of 7361b0ec's documents and journal, as K49. [The simulator](../whole-system-simulator.md#not-done) showed it once.

**Cause.** Not traced. It may have been fixed since.

**Test.** None, as its seed is lost.
