# 131: a line of metadata gave its unit to the column below

**How it showed.** `Duration [min],30` above `time_s,gear,speed_kmh` ran the cycle 60 times too slowly. `km/h` in a row
of units under `speed_mph` was accepted. Found by a tester (a model) of the clients.

**Cause.** Any `NAME [unit]` in the nearest row counted for the column below it, unless a connected column had a number
there. A row's unit was never compared with the one in the name.

**Fix.** Such a cell counts if it names its column, or if the row has no number and is one of headings: it has several
such cells, or starts with an empty one. Otherwise it is a title. A row's unit that contradicts the name's is refused,
unless the name's is also a word, as in `p_atm`.

**Cost.** `Time (min),Gear` above `t,g` now needs `time_unit`.

**Test.** `test_a_key_and_its_value_give_no_unit_to_the_column_below` and the one after it in
`tests/scenario/read/tables/test_nothing_dropped.py`.
