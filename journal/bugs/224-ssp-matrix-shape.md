# 224: a 2 x 3 value was accepted for a 3 x 2 parameter

**How it showed.** The values landed in other rows and columns, with nothing said. Found by a tester (a model) of the
readers.

**Cause.** A scenario lists them flat, so only their number was checked.

**Fix.** The import compares the shape with the variable's, or else the connector's.

**Cost.** Where neither states a fixed shape, as can happen offline, only the number was checked, until 380.

**Test.** `test_a_matrix_must_have_its_parameters_shape` in `tests/scenario/ssp/test_ssp.py`.
