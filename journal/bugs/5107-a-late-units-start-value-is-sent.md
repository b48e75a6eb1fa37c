# 5107: A late unit's private start value reaches the broker

**Who found it.** A tester of the suppliers' side.

**How it showed.** An output had a start value that its owner had not published. Its model had to start late, so that value stood in for the output. It was stored in the broker's log, and fed to another supplier's unit.

**Cause.** `DeferredInit.leave_out` presets a sleeping unit's outputs from the model's description, whatever the policy's `values` says.

**Fix.** None yet, and none was built. The host cannot decide by its policy, or an edit of that would change a run's rows. Dropping all such values would break loops that need a published one to start. So the plan has to carry the published ones, with a new edition for reruns of older plans, and `Care` has to say which rule holds.

With the published values in the plan, a run's rows would follow its supplier's `values`, and `convoy reference`, which sees them all, would give others. Feeding only the values that a scenario sets has no such flaw, but changes how every late unit starts. Refusing the run would stop nearly all of them, as `values` lists nothing by default.

**Cost.** Open.

**Test.** `test_the_reading_of_a_late_unit_holds_no_private_start_value`, which is expected to fail.
