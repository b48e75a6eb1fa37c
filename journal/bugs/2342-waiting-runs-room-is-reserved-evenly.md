# 2342: Waiting runs' room is reserved evenly

Found by a review of 7361b0ec's documents and journal, as K16. With sites of four, four and one broker, two batches of 32 MB were accepted though the lone broker, which holds a copy of every run, had 50 MB. A run that then found no room waited.

**Cause.** `disk_budget.placer` spread earlier batches' waiting bytes equally over all brokers.

**Fix.** A submission first places those bytes on trial, in up to 500 equal lumps, by the same code that will place the runs. A formula for each site's share was considered, but uneven machines and uneven disks had the same fault.

**Cost.** While runs wait, each submission or check makes up to 500 more placements, in slices.

**Tests.** Those marked with this number in `tests/broker/admission/test_admission.py`.
