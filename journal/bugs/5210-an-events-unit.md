# 5210: A sheet could not state an event's unit

**Found** by a tester of scenarios and results.

**How it showed.** Under the title "Forces in kN", an event got 5 N for 5 kN. The heading `events.push.set [kN]` was refused.

**Cause.** An event took only plain numbers, and titles were held only against parameters and constants.

**Fix.** An event's value may have a unit, as a parameter's may, and `add` is a difference. Titles are held against events too.

**Cost.** None.

**Test.** `tests/scenario/read/test_layer_refusals.py`, by this number.
