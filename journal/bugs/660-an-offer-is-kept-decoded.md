# 660. A host's offer took 40 times its size of a broker's memory

**How it showed.** A party with a host's credentials offered six models, each with 250,000 outputs that have only a short name. Those are 20 MB as sent, and the broker
grew by 789 MiB. A host may offer 256 MiB, which at that rate is 10 GB. Found by a tester (a model), in trying the siblings of [591](591-one-hosts-message-takes-a-gigabyte.md).

**Cause.** The limits on an offer count bytes as sent. A broker kept each interface decoded twice: for placement, and as narrowed by its supplier's terms.
The second copy was also kept of each model that it only remembered. And for a scenario with a misspelt model, its resolver decoded every model that the customer could see.

**Fix.** A broker decodes an interface to judge or narrow it, and keeps only bytes.

- The catalogue keeps narrowed interfaces encoded. They go into a list of models, or to the resolver, as they are.
- Placement keeps an offer without its variables and customers (`Kept` in `wire/offers.py`). The outputs' names and sizes are decoded when a failed start is examined.
- To suggest the nearest model, the resolver takes only the others' names.

No limit, message or stored format has changed, and no model is left out that was offered before.

**Rejected on paper.** A limit on an offer's variables. Fifty honest models with 30,000 each have as many as the case above, and a host could replace one offer with the next
until the 512 MiB that are remembered of its supplier were all decoded.

**Measured,** once each, with all nodes on one core:

| A fleet with one broker, and | Before | After |
| --- | --- | --- |
| A real host with 24 FMUs of 20,000 published variables (19 MB), a list of models, two runs and a misspelt model: the broker's peak | 522 MiB | 232 MiB |
| The same: the first list of models, and the second | 1.9 s, 0.54 s | 2.8 s, 0.46 s |
| A played host that fills its 256 MiB with 78 models as above, a run of others' models and a misspelt model: growth of the broker's peak | not run | 1,233 MiB |

The client got the same variables before and after.

**Cost.** An interface is encoded once more as its terms change, or twice if only some customers may use it. Each start that examines a failure decodes its units' outputs, which was not timed.

**What remains.** A full offer takes about five times its size, as the broker holds several encoded copies. That is for each host, and nothing limits the total of all hosts.

**Tests.** `test_as_does_an_offer_of_many_parts` in `tests/trust/test_lying_hosts.py`, with its workload and limit unchanged. In `tests/broker/test_catalogue.py`,
`test_models_on_offer_and_remembered_take_a_few_times_their_size` and `test_a_misspelt_model_is_refused_without_decoding_the_others`. All fail without the fix.
Older tests there and in `test_statements.py` now compare the encoded form.
