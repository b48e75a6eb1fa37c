# 5951: A cancelled run that had stalled kept its seat for a minute

**Found** by CI. The fix of [4223](4223-cancel-dropped-drafts.md) caused it.

**How it showed.** A run with one seat was cancelled while another of its suppliers was cut off. Five sound runs then waited 60 s for that seat.

**Cause.** Such a run now stays to have its drafts confirmed, and so got the minute that any run under way has before it makes way.

**Fix.** It gets the short time of a run that has not begun. **Cost:** it gives up its drafts sooner, but only while others wait for its seats.

**Test.** `test_stalled_runs_under_way_do_not_pass_another_suppliers_seat_between_them`, which is unchanged.
