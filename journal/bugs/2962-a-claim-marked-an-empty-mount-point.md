# 2962: A claim marked one broker's empty mount point

**Who found it.** A tester (a model) of the fixes of bugs 2583 and 2584.

**How it showed.** After a restore, one broker lacked the archives' mounts, and happened to answer `claim-archive`. Nothing was archived or deleted from then on.

**Cause.** It marked the empty folders, and so passed for the broker that reaches the archives best.

**Fix.** A broker that sees fewer marked archives than another leaves the claim to the others.

**Cost.** None.

**Test.** `test_a_claim_marks_no_empty_mount_point`.
