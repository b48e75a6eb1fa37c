# 1321. A scout could see more of an earlier run than its supplier had

**How it showed.** By reading, before the feature was released. An earlier run's signal was matched only by the supplier and the input that read it.

- If that input had a resolution, a period or a long delay then, and has none now, its scout got the exact value of every step.
- If a rival had fed the input then, the rival's rows became the guesses of today's producer. A scout that has echoes is sent the guesses of its own signals.

**Fix.** The producer's supplier, and how the input reads it, must be the same too. A run that differs in those seldom has the same rows anyway. `tests/master/test_precedents.py` has both cases.

A scout can still see the earlier run's last row, or as many as its delay, which no real unit read.
