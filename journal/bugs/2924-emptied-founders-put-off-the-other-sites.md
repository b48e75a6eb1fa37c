# 2924: Emptied founders put off the brokers that could refill them (fixed)

**Found by** a trial of the third fix of [760](760-a-rebuilt-site-founds-a-second-directory.md) on real brokers. It was never released.

**How it showed.** The site of all three founders came back with empty disks. The brokers halted for a loss, though two other sites were up and held everything.

**Cause.** A broker that starts turns unknown callers away for 3 s, as they may be a copy of its cluster. It also listens for 3 s for later copies before it notes a loss. The added brokers got in 0.2 s too late.

**Fix.** Each caller that is put off begins the listening anew. That was not enough, as a client's receipt began a search that ended among the founders. So no search begins while such a loss is only suspected.

**Cost.** A broker that turns a caller away at its start may stand for election, or note a loss, up to 3 s later.

**Test.** `test_founders_that_come_back_empty_catch_up_from_the_other_sites`.
