# 5264: A bucket's maintenance page cost runs their verdicts at expiry

**Who found it.** A tester (a model) of the operator's tools.

**How it showed.** For half a second a gateway answered 200 with its own page. 16 of 200 runs got "damaged" in place of figures, and their rows were pruned.

**Cause.** Wrong bytes in every archive were taken for lasting damage (`Spoilt`, from 3400).

**Fix.** `Spoilt` is gone. Rows expire only once every run has its figures.

**Cost.** A file that is damaged for good keeps its batch's rows until that run is deleted. `convoy broker list` names it.

**Test.** `test_wrong_bytes_cost_no_figures_and_the_rows_wait`. It replaces a test that demanded the old outcome.
