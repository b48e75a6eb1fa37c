# 5226: `rerun --current-models` ran the old copy of a customer's own FMU

**Found** by a tester of the clients.

**How it showed.** After an engineer had mended `./controller.fmu`, the rerun used the old one, and said nothing.

**Cause.** A plan names such a model by its hash, and has no path.

**Fix.** That rerun is refused. Submitting the scenario takes today's file and today's models.

**Cost.** Such a batch can be repeated on new builds only from its files.

**Test.** `test_nobody_knows_todays_build_of_a_customers_own_file`.
