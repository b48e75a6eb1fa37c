# 5950: An export crashes at a point that the solver tries (open)

**Found** by running all examples of the Modelica Standard Library. 0.7.0 fails too, in a later step.

**How it shows.** OpenModelica's export of `ThyristorBehaviourTest` ends with a segmentation fault in step 1, or in step 155 at a tolerance of 1e-9. FMPy's CVode finishes.

**Cause.** The export's own iteration gets a NaN, and the export then crashes where it should answer Discard. Which trial point brings that about was not traced.

**Fix.** None. The run fails with that reason, and no row is wrong.

**Test.** None, as it needs that library.
