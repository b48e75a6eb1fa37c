# 660. A host's offer took 40 times its size of a broker's memory

**How it showed.** A party with a host's credentials offered six models, each with 250,000 outputs that have only a short name. Those are 20 MB as sent, and the broker
grew by 789 MiB. A host may offer 256 MiB, which at that rate is 10 GB. Found by a tester (a model), in trying the siblings of [591](591-one-hosts-message-takes-a-gigabyte.md).

**Cause.** The limits on an offer count bytes as sent. A broker kept each interface decoded twice: for placement, and as narrowed by its supplier's terms.
The second copy was also kept of each model that it only remembered. And for a scenario with a misspelt model, its resolver decoded every model that the customer could see.

**Fix.** A broker decodes an interface to judge or narrow it, and keeps only bytes.

- The catalogue keeps narrowed interfaces encoded. They go into a list of models, or to the resolver, as they are.
- Placement keeps an offer without its variables and customers (`Kept` in `wire/offers.py`). The outputs' names and sizes are decoded when a failed start is examined.
- To suggest the nearest model, the resolver takes only the others' names.

That changed no limit, message or stored format, and left out no model that was offered before.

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

**Tests.** `test_as_does_an_offer_of_many_parts` in `tests/trust/test_lying_hosts.py`, with its workload and limit unchanged. In `tests/broker/directory/test_catalogue.py`,
`test_models_on_offer_and_remembered_take_a_few_times_their_size` and `test_a_misspelt_model_is_refused_without_decoding_the_others`. All fail without the fix.
Older tests there and in `test_statements.py` now compare the encoded form.

## The first fix missed text

**How it showed.** A real host offered 16 FMUs, each with a description of 3.9 MB that ended in one emoji. Those are 60 MiB, and the broker grew by 15 times that. Found by a tester (a model).

**Cause.** Placement still kept the texts decoded. One wide character makes Python use 4 bytes for each, and it caches the UTF-8 besides.

**Fix.** `kept` also blanks `description`, `version`, `fmi_version` and `scouts_problem`, which placement does not read. Customers get them from the catalogue, as before.
Placement does need the name, hash and platform, so a model is now left out if those have more than 1,024 characters together. Only a host that lies has so many.

**Measured,** once each: the broker grew by 269 MiB instead of 889 (4.5 times the offer), and without the emoji by 294 MiB instead of 347 (4.9 times).

**Tests.** `test_a_long_text_with_one_wide_character_is_kept_only_as_it_was_sent` and `test_a_model_is_left_out_if_a_text_that_placement_needs_is_longer_than_any_hosts`. Both fail without the fix.

The first fix had also weakened `test_an_oversized_model_is_left_out_of_an_offer_which_counts_only_once_it_is_whole`, which compared `kept` with itself. It now spells out what it expects.
With `test_placement_keeps_a_models_build_platform_and_abilities`, it catches a `kept` that blanks the hash or platform, or forces `own_process` or `repeatable` either way.

The same tester found that the catalogue decoded interfaces far more often than this account says: [727](727-whole-interfaces-decoded-for-a-hash.md).

Since [963](963-large-offers-hold-up-a-submission.md), an interface is held once for all hosts, and each supplier's offers have a limit.
