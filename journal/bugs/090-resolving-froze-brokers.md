# Resolving a batch froze every broker

**How it showed.** A sweep of 48 cases with 50,000 outputs each silenced all three brokers for 9 to 10 s, and was never accepted.
A viewer's `check` did the same. A request of 723 bytes, with a list of 20 million empty lists, took a broker 1.4 GB.
Found by the directed tests of 0.4.0.

**Cause.** Batches were unpacked and resolved on the broker's event loop, in slices that were sized by the scenarios' bytes. The
work depends on the models and patterns too, and one scenario cannot be sliced. The client took the silent broker for dead, and
gave the same work to the next.

**Fix.** A child process does all of it (`broker/resolving.py`, `resolver.py`), and hands back encoded jobs a few at a time. Its
memory is capped at 1 GiB beyond what the batch and the models take, and its time at 135 s. Past either the batch is refused with
that reason. It is killed when its caller hangs up. A broker has three submissions and three checks in hand at most, two of each
for one company; the rest wait.

**Cost.** The first request after an idle minute waits for a process to start, about 0.3 s.

**Test.** `tests/broker/submit/test_resolver.py`.

**Tried.** On paper: the judge's process, which runs errands in threads. There one request cannot be killed or capped without the
others.
