# 5061: `images = false` left the states that were kept for branches (fixed)

**How it showed.** Images that a customer had kept with `save_at` stayed in the vault for `kept_days`. Found by a tester of the clients, before any release had them.

**Cause.** The host deleted only its copies' ordinary snapshots, and a kept state's name does not say its models.

**Fix.** Empty marks beside each state name its host and models, by their hashes. The sweep deletes this host's states of a barred model, and runs as soon as the policy changes.

**Cost.** Two empty uploads for each model of a kept state.

**Test.** `test_images_false_deletes_this_hosts_states_of_the_model`.
