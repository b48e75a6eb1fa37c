# Units in headings

Replaced in 0.6.0 by [stated inputs](stated-inputs.md).

**The problem.** A heading's unit counted only if it stood in brackets, after ` / ` or after ` in `, or was the last word of
the time heading and on a short list. Anything else counted as no unit, and a value with no unit passes unchanged. The layout of
the EPA's drive schedules (`Target Speed, mph`) gave a model 10 m/s for 10 mph, and `time_mins` ran 60 times too fast.

**Options.** They were judged by reasoning and by the spellings in `tests/scenario/read/tables/test_heading_units.py`; only the last was built.

- A longer list of units. It repeats the fault for the next spelling, and `min`, `in`, `ms` and `C` each have two meanings.
- Demand a unit on every column that feeds an input with one. It is safe, but refuses `time,speed`, the commonest file.
- Turn the list round: a heading has no unit only if the words where one would stand are known to be something else.

**The choice.** The last. Words are read beside the input that they feed, so `ms` is m/s for a speed and `min` is a minimum. That
has to happen on the broker, which knows the input, so a table now carries its headings. A guess cannot change a value silently: a
unit other than the input's is refused until the connection says `convert = true`.

**What it costs, and what it misses.** A harmless unknown word at the end (`speed_wltp`) is refused, and the message gives the two
ways out. A heading of one unknown word (`furlongs`) is taken for a name. Units that Convoy knows but cannot convert
([042](bugs/042-heading-prefix.md)) and units in titles ([041](bugs/041-stated-units.md)) are refused.
