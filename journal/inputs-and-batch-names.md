# Showing inputs, and naming batches

Trying Convoy as a user showed two gaps. Nobody could see what a unit had been given when a limit broke. And after a CI
job's post, `convoy report` judged that post, because it was now `last`, and not the night.

## Inputs are replayed, not stored

Storing inputs would widen every run's rows for a rare question, and do nothing for stored runs. They follow from the
saved rows, so the client replays those through the reference's wiring, now `scenario/semantics/wiring.py`. Masters and
hosts keep their own code, so the test is a real check: echo models on a fleet give back what they received.

The command, to Parquet, for 180,000 steps of four units with 11 connected inputs, three times each, alternately.
The machine was overloaded, so CPU time says more than wall time.

| | CPU, s | Wall, s | Peak memory, MB |
| --- | --- | --- | --- |
| Without inputs | 1.9, 2.0, 1.9 | 2.5, 4.1, 2.8 | 197, 198, 195 |
| `--inputs` | 12.5, 11.4, 10.4 | 19.5, 20.4, 11.4 | 208, 209, 208 |

That is about 50 µs a step. The wiring takes one step at a time in Python, and works out all inputs even if one is
selected. Whole blocks in numpy should be far quicker, but would state the rules once more; that was not tried.

A plan does not hold its inputs' types and shapes, so they come from the catalogue, and `--inputs` is refused once the
build has left it. Putting them into new plans would lift that limit.

## A name is a field of the batch

It is in the directory's entry, which archives and recovery already copy whole. Clients resolve it, as they do runs'
names, so that cancelling and deleting still take only ids. A word that names both a batch and a run is refused, unless
the run is all of that batch. A rerun does not inherit the name, or a few repeated runs would stand for the night.
