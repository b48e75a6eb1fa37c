# 5171: Delays of a changing input blew up

**Found** by the tester of the solver's fixes. 0.7.0 blew up too, but at other steps.

**How it showed.** An OpenModelica export with `der(x) = -x + delay(u, 0.3)` and a second delay finished with -73,755 for -0.28.

**Cause.** There were three, all in how the export's `delay` meets the solver's catching up.

1. Its indicator shows that a jump is due, and turns back once the jump is dropped from the history. That passed for lagging. Tries then made the model drop history that shorter ones needed.
2. The look just before an event lay 1e-12 s before a step's end. `delay` keeps only the first of two such points, so the input's next jump became a steep ramp, with no event. The model extrapolated from that.
3. A jump that is due within 1e-10 s is dropped unseen, which left the solver with old slopes. A Jacobian from those was 155,662 for -1, which hid errors and held substeps at 2⁻¹⁶ of the step.

**Fix.** Nothing is noted as lagging just after a crossing. The look before it keeps 2⁻³¹ s away. The slopes are read again before each Jacobian.

Four exports, one with a lagging event as well, are now within 1e-3 at 12 steps from 1 ms to 1 s. That is about the tolerance for each jump that is dropped unseen.

**Cost.** One evaluation for each Jacobian of an FMI 2.0 model with indicators. A delayed jump is an event, after which substeps start short.

**Test.** `tests/fmi/run/test_solver_delays.py`.
