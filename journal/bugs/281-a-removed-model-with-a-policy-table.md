# 281. A removed model is accepted while its supplier is out

**How it showed.** Found by a tester (a model) of the hosts. A model's file was removed, but its `[policy]` table stayed. With the host up, a scenario that used it was refused.
With the host down it was accepted, and stalled after the host's return.

**Cause.** The table keeps the name in the host's statement. `Catalogue.news` looks only at models that have a current version, so the directory keeps this one.

**Fix.** A statement lists the models that its host only names. Their terms still bind the other hosts, but customers see a model only while some host holds it.
The same now goes for a supplier's last model, whose removal left an empty statement that passed for none.

**Test.** `tests/host/models/test_removed_models_fleet.py` and `tests/broker/directory/test_statements.py`.
