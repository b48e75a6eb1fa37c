# A client that installs anywhere

**The problem.** Engineers' laptops run Windows or macOS. The client needed a C compiler, uvloop, `resource`, and three signals and two socket options that Windows lacks.

| Option | Verdict |
| --- | --- |
| A second distribution for the client | Two packages would share the name `convoy`, and every release would have to split the source. |
| Native wheels for each system | It takes their machines to build, and the C uses GNU extensions. |
| The same distribution, built without its native modules | Chosen. `setup.py` does that by itself off Linux. The commands that need the rest refuse at once. |

Of the native code, a client uses only `unshuffle`. That now exists twice, as brokers load no NumPy, and a seeded test holds the two together.
On 2,000 rows of 200 random values it gives 510 MB/s in NumPy and 1,810 in C; with beats, 220 and 1,460 (the best of nine).

`--timeout` now uses a timer thread on every system. A simulated signal interrupts no wait, so the session wakes five times a second, which Ctrl-C needs on Windows anyway.

**`convoy status`** was to answer within 0.3 s. On a fleet of 31 nodes, 15 calls took 0.22 to 0.33 s, with a median of 0.24, on a busy machine. Imports are 0.20 of that, and none is over 0.04. Nothing was changed for it.

**What was tested.** Windows's Python 3.11 from conda-forge, with the dependencies' own wheels, under Wine 8.0: `join`, `check`, `submit`, `status`, `--timeout`, `results` in all three formats, `report`, `compare`, `explain`,
and a sign-in through `dashboard`. Two CSV files were `convoy reference`'s, byte for byte. That Wine lacks `bcryptprimitives.dll`, which `cryptography` needs, so a stand-in with its one function was put beside Python; and `results` crashed until Wine was told to use Microsoft's `ucrtbase.dll`.
For macOS 14, on Arm and Intel, pip found a wheel of every dependency. Nothing has run on macOS or on real Windows.
