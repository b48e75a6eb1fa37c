# 212: two keys in one line passed for a row of headings

**How it showed.** `Duration [min],ca. 30,Distance [km],ca. 23` above `time,speed` ran 60 times too slowly. Found by a
tester (a model) of the readers.

**Cause.** Any row with two `NAME [unit]` cells and no bare number was one of headings.

**Fix.** Keys take turns with their values, so a row is one of headings only if two such cells are neighbours, or if it
is indented and holds nothing else. A span, such as a duration, never heads a column of another name. Other units are
only mentions, which refuse.

**Cost.** `Time (s),Gear,Speed (km/h)` above `t,g,v` is refused until the headings have the units.

**Test.** `test_a_unit_of_time_above_the_header_is_neither_dropped_nor_guessed` in
`tests/scenario/read/tables/test_nothing_dropped.py`.
