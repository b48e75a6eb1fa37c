# 2160: `units = "inputs"` was believed against a title

**How it showed.** Under "Temperatures in °C", a case's 20 ran as 20 K. `v_kmh` fed an input in m/s. Found by a review of the documents of 7361b0ec.

**Cause.** When [inputs came to state their units](../stated-inputs.md), the blanket statement was left unchecked.

**Fix.** The readers pass on the units that a sheet's titles, notes, comments and `unit` column mention. The resolver refuses a column under the blanket statement if one of those, or its name, gives another unit of its variable's quantity.
No unit is read from such a text, and a line for that column settles it. A unit after a number, as in "at 20 °C", belongs to that number.

Rejected: refusing on the client, which knows no models. It would refuse "Speeds in km/h" for an input in km/h.

**What remains.** A word that Convoy does not know as a unit contradicts nothing. Titles are not held against a column that only a check reads.

**Cost.** Scenarios gain two fields, which an older broker skips and a key's digest leaves out. Two tests asserted the old belief, and were changed.

**Test.** In `test_column_units.py` and `test_case_sheets.py` under `tests/scenario/read`, by this bug's number.
