# 5893: Once its old source was withdrawn, an input with no unit got W for kW

**Found** by a tester of the fixes of 5607, 5625 and 5626.

**How it showed.** A variant named a source in W for one in kW, which fed an input that declares no unit. That was refused only while the old model was on offer.

**Cause.** An unknown unit was refused only behind a factor.

**Fix.** It is refused without one too. Any factor, even 1, settles it.

**Cost.** Those refusals. If the input's own model is replaced too, nothing says what it expects, and the connection is still taken as it is. That stays open, and `test_an_input_with_no_unit_needs_a_factor_if_both_models_are_replaced` is expected to fail.

**Test.** `test_an_input_with_no_unit_needs_a_factor_once_its_source_is_gone`.
