# A damaged store left no room for its refill

**How it showed.** On a disk that was over half full, a broker set its damaged store aside, filled the rest, and stayed `disk failed`.
Found by the directed tests of 0.4.0.

**Cause.** Nothing ever removed `damaged.sqlite`.

**Fix.** The broker removes such files once they take more room than is left, and only on evidence: it has caught up with the
directory, and some broker shows a saved end or a proven master for each log that this names.

**Cost.** Until room is short the files stay, with any runs that were deleted since.

**Test.** The two on damaged stores in `tests/broker/storage/test_failing_stores.py`.

**Tried.** On paper, removing it as soon as the logs are held. After an accepted loss that would destroy what an operator might
still salvage, with no need.
