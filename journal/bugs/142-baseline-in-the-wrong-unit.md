# 142: the dashboard showed a baseline in the open run's unit and items

**How it showed.** Both runs gave 5 kW in drive. The legend said `5000 W (baseline 5)` and `drive (baseline reverse)`.
Found by a tester (a model) of the clients.

**Cause.** A baseline's trace was picked by name, and described by the open run's signal.

**Fix.** The legend uses the baseline's own unit and items. If they differ, the trace is not drawn, and the legend says
so.

**Cost.** A unit that is only spelt otherwise also keeps the trace off the plot.

**Test.** `test_a_baseline_is_shown_in_its_own_unit_and_items` in `tests/web/test_answers.py`, in a browser.
