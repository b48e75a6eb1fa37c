# 5218: A stored plan's meaning followed what suppliers offer today

**Found** by a tester of scenarios and results.

**How it showed.** A pinned rerun finished as "the same bits" without an output that had been withdrawn. A rerun on current models demanded Convoy's solver, which nobody had chosen. `results --inputs` lost or made up columns once an array's size was withdrawn.

**Cause.** The rerun resolved `keep` afresh, and took the solver that was used for the unit's choice. Inputs were laid out by today's interface.

**Fix.** A pinned rerun has just its original's outputs, or is refused. A plan records which solver was asked for. Plans now describe their inputs (4202), and an earlier one's are refused if a variable that they depend on is gone.

**What is left.** A plan of 0.7.0 does not say whether Convoy's solver was chosen, so its rerun on current models keeps that. Submit its file.

**Cost.** None.

**Test.** `tests/scenario/resolve/test_reruns_on_other_offers.py`.
