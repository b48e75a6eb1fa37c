# 26: hosts that gave other bits counted as one platform

**How it showed.** Found by the directed tests of 0.4.0. Two hosts had different releases of a system library that a model links to. A run's bits
depended on its host, and when that was out for 12 s the run failed with "does not repeat itself".

**Cause.** A platform named only the machine: CPU features, glibc and its maths.

**Fix.** Each model's platform has two more parts (`fmi/footing.py`). Platforms match as far as both go (`scenario/platforms.py`), so runs
and reruns that pin an old string find every host that they found before. How models are confined is in no part.

| In the platform | Verdict |
| --- | --- |
| The content of the host's libraries that the model links to | Yes. The loader lists them without running the model, so a refused licence changes nothing. |
| Rows 0 to 4 of the probe, and libraries loaded by then | Yes, if two plain passes agree. They show an environment, a file or a CPU that matters at once. |
| All the probe's rows | No: their number depends on the host's speed. |
| Rows after the probe has changed its inputs or its start | No: a passing trouble may have caused that, and would set a host apart. |
| The rows' bytes as they are | Tried: raising `text_bytes` then stranded runs. Zeros are left out. |
| The files of the C, C++ and Python runtimes | No: each security update would strand every run. |
| The environment | No: it holds each host's own name. A change of it only has the model probed again. |

The digests are salted with a checksum of the archive, so a customer cannot test guesses at hidden outputs. A host looks at the libraries' files every 2 s.

Since [bug 277](277-a-hidden-output-changed-the-platform.md), only published outputs count in the rows.

**Cost.** Any update of a library that a model uses makes a new platform, also one that changes no bit. Once no host has the old one, its runs that have begun may stall
([bug 352](352-a-begun-run-outlived-its-platform.md)) and its reruns are refused. A release that changes the probe's inputs changes the last part of every platform, so a test holds them.

**What no platform shows.** A difference that comes from no library and first shows after step 4. The second computation fails the run if it meets both hosts, and
a rerun fails if it [differs from its original](../checking-reruns.md).

**Test.** `tests/host/models/test_platforms_fleet.py`.
