# `PowerkW` and `hp` were read as watts

**How it showed.** 50 under either heading reached an input as 50 W.
Found by the directed tests of 0.4.0.

**Cause.** Words were split before each capital, which left `Powerk` and `W`. A heading of one word that was not in the table of
units passed as a name.

**Fix.** A prefix stays with its unit where the rest is a known word. Always taking the longest unit would read a fuel
cell's `StackV` as kilovolts; so where no known word decides, the heading is refused. `unit_words.py` lists units that cannot be
converted, only to refuse them.

**Cost.** An unknown word that ends in k, m, u or h and is joined to a unit needs brackets.

**Test.** `test_a_prefix_stays_with_its_unit` and the one after it in `tests/scenario/read/tables/test_heading_units.py`.
