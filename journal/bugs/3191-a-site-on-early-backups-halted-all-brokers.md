# 3191: A site on early backups halted all brokers

**Who found it.** A tester (a model) of the fixes to the detection of losses. 7361b0ec halted too.

**How it showed.** The founders' site came back on backups from before two other sites were added. All brokers halted for a loss, though those sites held everything.

**Cause.** One founder heard the other sites first, finished its merge, and so no longer counted as forgetful. A merge copies no records, so its copy still named the founders as members. A founder that had yet to hear the others took that for the present member set, and noted a loss at once, while still listening.

**Fix.** A copy that lies below its own floor counts as an old copy. It raises a suspicion, which a later copy clears.

**Cost.** A real loss that only such a copy shows is noted when the listening ends, and not at once.

**A wrong guess.** That the listening ran out. The logs showed the halt within 0.3 s of the first contact with another site.

**Test.** `test_a_site_on_early_backups_catches_up_though_some_of_it_hears_the_others_late`. Of four real fleets that shared two cores, all halted before the fix, and none after it. One with four cores to itself had not halted.
