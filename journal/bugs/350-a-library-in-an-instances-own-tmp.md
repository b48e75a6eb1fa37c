# 350: a model that unpacks a library into /tmp never started

**How it showed.** Found by reading the fix of 273, which brought it. A model wrote a library to a fixed path in `/tmp` and opened it. Its runs stalled at row 0 for good.

**Cause.** The probe saw the library in its instance's own `/tmp`. The host has no such file, and recorded that. Every worker then found one, and took that for an update.

**Fix.** A library that the host itself does not have counts in the platform, and is not watched. It costs nothing.

**Test.** `tests/host/models/test_platform_changes_fleet.py`.
