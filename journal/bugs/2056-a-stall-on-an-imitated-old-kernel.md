# 2056: A run stalled on an imitation of Linux 5.0 to 5.4 (not a bug there)

**How it showed.** With a preloaded `ioctl` that refuses `SECCOMP_USER_NOTIF_FLAG_CONTINUE`, a model that binds a port hung. Found by a review of 7361b0ec with directed tests.

**Cause.** The imitation kept all of a later kernel's other calls. A true one of that age never gets so far: sockets are watched only in a confined instance, which takes `mount_setattr` of 5.12, and a runner takes `close_range` of 5.9.

**Fix.** None. With `mount_setattr` refused as well, the model runs once its owner says `unconfined = true`, as the manual asks. No real kernel of that age was tried.

**Test.** `test_a_model_with_a_socket_runs_there_unconfined`, which passed before too.
