# Beside HELICS

HELICS is the one peer whose units dial out and whose chains stream, so it is the yardstick. Measured
before any product code, with 16 units at 60 ms, in milliseconds a step (ring, chain): HELICS 63 and 0.25,
mosaik 123 and 123, libcosim with proxy-fmu 185 and 184. HELICS runs on its `tcp_ss` core: `zmq_ss` was
faster (62 and 0.19), but gave wrong final values in 6 of 46 chain runs, for a cause that was not found.

## What the comparison includes

`bench/peers.py` gives both the same equations and starting values, and requires the same final bits. The
clocks favour HELICS. Its time leaves out start-up, and it records nothing. Convoy's time runs from starting
the `convoy submit` process until that has seen the last row saved on the brokers. That adds about a second,
which is why the ring runs for 1,000 steps.

## The first figures

One run each, on a 32-core x86-64 machine that other work was overloading (load average about 50). Every
Convoy result matched `convoy reference` bit for bit.

| 16 units | Steps | Convoy | HELICS | Against the target |
| --- | --- | --- | --- | --- |
| Ring, `--no-scouts` | 1,000 | 62.4 s | 63.7 s | 1.040 round trips a step (at most 1.05) |
| Ring, with scouts | 1,000 | 5.1 s | 63.7 s | none; the lags are linear, which flatters scouts |
| Chain | 180,000 | 4.2 s | 44.1 s | 10.5 times as fast (at least 4, and at most 10 s) |
| Ring, `delay_steps = 10` | 5,000 | 31.4 s | | 0.955 d steps a round trip (at least 0.9 d) |
| Ring, `delay_steps = 100` | 50,000 | 31.2 s | | 0.962 d |
| Ring, `delay_steps = 1000` | 500,000 | 32.1 s | | 0.936 d |
| `delayed`, `--no-scouts` | 180,000 | 96.4 s | | none |
| `delayed`, with scouts | 180,000 | 57.2 s | | none |

On the same machine when it was quiet, HELICS took 0.17 ms a step on a chain of 20,000 steps, against 0.24 here,
so load may account for part of the chain's ratio.

The median worker held 4 to 8 MB (PSS), a host agent 26 to 27 MB, and a broker 40 to 52 MB. Workers and agents stayed
level during a run. Brokers did not quite: the median went from 44 to 50 MB between the halves of the
500,000-step ring. These runs are too short to tell a bounded cache filling up from growth.

## What was read of other tools

[The comparison](../docs/comparison.md) rests on these. Only HELICS was timed, and libcosim and OMSimulator were run only to
[compare results](figures/public-fmus.md#ssp-systems-against-other-tools).

| Tool | Version | Read |
| --- | --- | --- |
| [HELICS](https://github.com/GMLC-TDC/HELICS) | `5dde0bad4`, August 2026 | `README.md`, `docs/ROADMAP.md`, and the user guide's pages on timing, core types, broker hierarchies, iteration, dynamic federations and encrypted communication; the README of [HELICS-FMI](https://github.com/GMLC-TDC/HELICS-FMI) |
| [libcosim](https://github.com/open-simulation-platform/libcosim) | `52cc8251`, August 2025 | `README.md`, `CHANGELOG.md`, `include/cosim/`, `src/cosim/fmi/importer.cpp`, `src/cosim/algorithm/fixed_step_algorithm.cpp`, `src/cosim/proxy/`; the README and `boot.thrift` of [proxy-fmu](https://github.com/open-simulation-platform/proxy-fmu) |
| [OMSimulator](https://github.com/OpenModelica/OMSimulator) | `2940ef11`, August 2026 | `README.md`, `BUILD.md`, the user guide's introduction and SSP page, `include/OMSimulator/Types.h` |
| [Maestro](https://github.com/INTO-CPS-Association/maestro) | `64ca0ce5`, March 2025 | `docs/index.rst`, `docs/user/overview.rst`, `docs/user/file_formats.rst`, `interpreter/` |
