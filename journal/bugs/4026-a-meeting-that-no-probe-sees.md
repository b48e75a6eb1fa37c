# 4026: Instances can still meet in ways that no probe sees (open)

**How it shows.** A model locks a file of the host's, or its program lists the processes, in `convoy reference` or only after its probe. It can then notice another instance.

**Cause.** Only probes are watched for those deeds. Old kernels also leave instances the host's named pipes and new socket files, as in 741.

**Fix.** None. See [the options](../open-models.md#locks-and-the-list-of-processes-741). `host_seats = 1` keeps a host's instances apart.

**Test.** `test_a_lock_on_a_file_of_the_host_is_the_instances_own` and one case of `test_an_instance_finds_only_its_own_solver_among_the_processes`, which are expected to fail.
