# 3421: Three faults of the rig spoilt its records (fixed)

**Who found them.** A tester of the promises.

- Each client had a copy of its person's credentials, so a rotation voided all but one (314005). They now share a folder.
- Nobody claimed the archives after an override, so deletions never reached them (314031, 314032). The rig now claims them at its end, but only after an override, and if `convoy broker list` asks for it.
- It crashed on a ZIP that it had damaged (314047). It now opens only those that match their hash.

**Test.** None but the rig's own plans.
