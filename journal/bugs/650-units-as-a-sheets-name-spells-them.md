# 650. Units were missed as a sheet's name spells them

**How it showed.** On a sheet called `Speed in km-h` or `Speed_in_mph`, 36 ran as 36 m/s, and `speed_m_s` was refused. The time's note `elapsed min` was dropped. Found by a tester (a model) of the fix of 683.

**Cause.** A sheet's name was read as a title, but it can have no slash, and often has underscores for spaces.

**Fix.** `km-h`, `m_s` and their like are respelled with a slash, and underscores become spaces, but for a last one that leads to a unit. A further tester had found `v_mph_raw` missed. The time's note also knows `mins`, `days` and `elapsed min`.

**Cost.** None. Names that only seem to hold a unit, such as `Mach-E`, are still refused, like the titles of bug 370.

**Tests.** Further cases of bug 683's three tests in `tests/scenario/read/tables/test_cell_notes.py`. The tester's cases pass on a fleet.
