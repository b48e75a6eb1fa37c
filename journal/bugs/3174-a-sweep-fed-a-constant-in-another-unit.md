# 3174: A sweep fed a constant in another unit than its vehicle's

**Who found it.** A tester (a model) of the clients.

**How it showed.** An input declared no unit, and the vehicle fed it "20 degC". A sheet gave 14 and 68 degF, which the model got unconverted, with nothing said.

**Cause.** The fix of [378](378-a-sweep-fed-two-units-alike.md) counted the vehicle's own unit only behind a factor.

**Fix.** It counts for every connection that does not convert, so the sweep is refused. The model states no unit that Convoy could convert to.

**Cost.** A sweep in its input's unit is refused too, if its vehicle has another and no `convert`. That vehicle could not run alone.

**Test.** `test_nor_another_unit_than_its_vehicles_to_an_input_that_has_none`.
