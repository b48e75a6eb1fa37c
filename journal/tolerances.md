# Tolerances in `compare`

A battery that was exported again, 1.8 mV apart, made all 54 runs of a night "different", with no sizes.

## The tube

For each new row, `compare` finds the least and the greatest old value within the time tolerance, clips the new value to that range,
and asks whether the distance is at most `abs + rel * |clipped|`. With no time tolerance that is the plain rule, bit for bit. For
`rel` up to 1 it is the tube around the old signal that funnel draws. Clipping keeps the signal's type, so 64-bit integers are
subtracted as integers; building the tube's edges in doubles would have blurred them. The window's extremes take log2(width) passes.

[`experiments/against_funnel.py`](experiments/against_funnel.py) gave pyfunnel 2.1.1 and Convoy the same 1,200 pairs of 300 rows:
smooth, switching and noisy signals, up to four steps late, with absolute or relative tolerances, and with and without two steps in time.
In every pair, both found the same number of rows outside and the same first one.

| Where they differ | funnel | Convoy | Why |
| --- | --- | --- | --- |
| Absolute and relative together | Not tried | Their sum | It was specified so. |
| A time tolerance that is no whole number of steps | Interpolates | Rounds down | Nothing is known between rows. |
| Enumerations and text | Numbers only | The same value must occur nearby | A gear change from 1 to 3 does not excuse a 2. |

Funnel's tube is one-sided, as ours was in that experiment. It [missed a pulse that had gone](bugs/034-lost-pulse.md), so the old values are now looked for in the new run too.

## Ranking

Volts and kelvins need one scale. A distance over the signal's range makes any last-bit change of a constant 100%. Over the
tolerance, it is undefined where there is none. So `moved` is the distance over the signal's greatest size in either run. That
understates temperatures in kelvin, which is why the table gives the distance with its unit too, and why a signal outside its tolerance
always ranks before one inside.

Comparing stays in the client, unlike [judging](judging.md): two runs' rows lie on different brokers, and no summary shows how far
they are apart.

Two full nights in which every run differs take 74 to 94 s on shared cores. One pair costs the client 0.1 s of CPU, of which 40% is
unpacking, and no other part is over 15%. More threads did not help (146 ms a pair on one, 140 on four, 177 on eight), nor did
pieces a quarter the size (169, 187, 292). Several processes might; that was not built.

## Which batch is last night's

It was the newest earlier batch with any run of the same name. Following the tutorial showed the fault: after `rerun --failed`, that is the
batch of the few repeated runs, and the rest of the night is `only after`. Now it must have over half of the names, or else the most.
The repeated runs are not merged into their night, so one that crashed there compares as `incomplete`. A single run, as in the
dashboard, finds its repeat.

## The rules in full

- Each may be repeated with a pattern, as in `--abs-tol 'pack.*=5 mV'`. The last that fits counts, so give general ones first.
- One is refused if it fits no signal, is overridden everywhere by a looser one, or cannot be converted for a signal
  that differs and has an earlier one.
- A distance or a share counts for a Boolean or an enumeration only if its pattern is that signal's whole name.
- At the end, a late signal may fall short by twice what it moved within `--time-tol`, not counting a lone jump before its
  last step. So a missing last jump is a difference.
