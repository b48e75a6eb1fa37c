# 2222: Shifting a worker's addresses used up its address space (fixed)

**How it showed.** Under `ulimit -v` of 2 GiB, 28 of 130 runs of a model that allocates 1,750 MiB failed. Where mappings grow upwards (`setarch -L`), no open model started. Found by a tester of the hosts, before any release had it.

**Cause.** `shift_addresses` kept 64 MiB mapped, and 2 MiB more for each step of its shift: up to 565 MiB. It also took mappings to grow downwards, and otherwise filled all addresses.

**Fix.** It finds the direction first. It keeps only one page in each 2 MiB, which is enough to keep a large mapping out, and moves small ones by whole pages.
Shifting by pages alone would not do, as the kernel aligns large mappings to huge pages.

**Cost.** Up to 251 more mappings in a worker, which its forks copy. That was not timed.

**Test.** `test_each_worker_has_other_addresses_and_keeps_its_address_space`: all 251 shifts give other addresses at four sizes, in both layouts, and take under 16 MiB.
