# 860: An SSP subsystem's step was dropped

**How it showed.** OMSimulator annotates each system with a `stepSize`. A subsystem's units ran at the top system's step instead. The import had a note
if one file stated two steps, and none if the subsystem had a file of its own, or was alone in stating one beside `--step`.

**Fix.** A component takes its own hint, or else the step of the nearest subsystem that states one. A step that cannot be a unit's is refused, as a hint's is.

**Cost.** A subsystem that is finer than its top system needs `--step`, and the top system's own components then take that step too.

**Test.** `tests/scenario/ssp/test_ssp.py`, by "subsystem" and "step".
