# 5971: What scouts compute after the stop can change a coupled run's bits (open)

**Found** by the tester of the fixes to coupled runs. It is older, but the fix of 5372 widened it: such a run failed before, unless the model loaded its time zone in step 1.

**How it shows.** Two hosts have different `TZ` values, and the model would first use the local hour just after the run's stop. Six submissions finish with two different results, both within the band.

**Cause.** Scouts' rows beyond the front feed the linear models, which choose earlier inputs. Second copies check only real steps. So hosts that differ only in rows which no real unit takes give other bits.

**Fix.** None yet. The zone could be part of a platform, which would close this case but not the kind. The fix of 5372 stays, as every model that logs a date met that.

**Test.** None yet.
