# The state of each bug since 7361b0ec

This covers the bugs that a review of 7361b0ec listed, and all that were found since: 430 numbers, of which 70 are still in the README's [known issues](../README.md#known-issues).
Many of the fixed ones came from earlier fixes, and were in no release. Each has a file in [bugs](bugs). That of 2223 also covers 2225, 2226 and 2241, and that of 2728 covers 2945, 2963 and 2982.

| State | Count | Bugs |
| --- | --- | --- |
| **Fixed** | 319 | 386, 448, 499, 660, 712, 727, 728, 884, 963, 1480, 1600, 1601, 1620, 1661, 1663, 1710, 1790, 1830, 1831, 1890, 1930, 2002 to 2007, 2010 to 2018, 2020 to 2026, 2028 to 2035, 2037, 2040 to 2043, 2050 to 2054, 2057, 2058, 2060 to 2070, 2100, 2110, 2112, 2113, 2140, 2142, 2160, 2200 to 2204, 2220 to 2227, 2240 to 2246, 2260 to 2262, 2280 to 2282, 2310, 2311, 2320 to 2322, 2324 to 2329, 2340, 2342, 2346, 2360 to 2367, 2380 to 2382, 2400, 2401, 2420, 2422, 2424, 2426, 2428 to 2430, 2450, 2453, 2455, 2470 to 2475, 2490 to 2492, 2540, 2541, 2560 to 2562, 2580 to 2584, 2600, 2622, 2640, 2660 to 2664, 2680 to 2682, 2700, 2701, 2720 to 2727, 2740 to 2748, 2760, 2781, 2800 to 2809, 2840, 2841, 2843, 2860, 2900 to 2904, 2920 to 2924, 2940 to 2944, 2960 to 2962, 2980, 2981, 2983, 2984, 3020, 3021, 3023 to 3025, 3027, 3028, 3040, 3060 to 3065, 3120 to 3122, 3140 to 3142, 3160 to 3168, 3170, 3171, 3173 to 3176, 3190, 3191, 3220 to 3228, 3251, 3253, 3270, 3340 to 3343, 3360, 3363 to 3366, 3380 to 3383, 3400 to 3404, 3406, 3422, 3424, 3440, 3441, 3443, 3444, 3460 to 3463, 3480, 3492, 3501, 3520, 3551, 3500, 3530 to 3532, 3572 |
| **Fixed,** in a test or a checker | 21 | 2101, 2300, 2457, 2476, 2531, 2728, 2810, 2880, 2945, 2963, 2982, 3066, 3229, 3250, 3252, 3420, 3421, 3521, 3522, 3523, 3524 |
| **Narrowed.** The rest is a known issue | 34 | 20, 113, 158, 279, 370, 741, 760, 1220, 1644, 1662, 1711, 1931, 2071, 2141, 2263, 2283, 2284, 2348, 2423, 2452, 2454, 2456, 3022, 3026, 3029, 3169, 3361, 3362, 3408, 3423, 3442, 3533, 3571, 3573 |
| **Narrowed.** The rest is a [limit](../docs/known-issues.md) | 9 | 2027, 2036, 2055, 2161, 2323, 2421, 2425, 2451, 3550 |
| **Narrowed.** Only its file notes the rest, which has no test | 7 | 2111, 2264, 2820, 3143, 3405, 3407, 3425 |
| **Attempted:** a fix was built and taken out | 16 | 109, 115, 117, 201, 206, 239, 245, 274, 352, 438, 761, 821, 1950, 2341, 2427, 3490 |
| **Argued** to have no fix, and a known issue | 6 | 24, 118, 661, 2285, 2780, 2842 |
| **Argued,** and a limit | 2 | 2683, 3172 |
| **Not reached:** no fix was tried in code | 9 | 1320, 1440, 1681, 2343, 2782, 3491, 3570, 3590, 3610 |
| **Not reached:** not reproduced, or not traced | 5 | 901, 2344, 2345, 2347, 2530 |
| No fault was found | 2 | 2001, 2056 |

Some attempts and arguments are older than 7361b0ec. The rest of 1220, all of 1320, 1440 and 1681, and the part of 118 about scouts cost only time, and were left alone on purpose. The argument for 118 covers only its other part.

## The review's unnumbered finds

The review also listed 53 things that the documents admitted, but that had no row in the known issues.

| State | Key, and its bug or page |
| --- | --- |
| Fixed | K1 and K20 (884), K2 and K21 (2014), K3 (2003), K4 (2005), K5 (2420), K7 and K35 (963), K10 (2422), K39 (2340), K42 (2280 to 2282), K48 (2346), K50 (2426, 2429), K53 (2428) |
| Fixed, in a test or a checker | K25 and K26 (884), K36 (728), and in [strict checks](strict-checks.md) K27 to K32, K34 and K37 |
| Narrowed | K6 (2421), K8 (2055), K9 (2142; vaults are still not encrypted), K12 (760, 2348), K13 (2284), K14 (2424, 3491), K16 (2341, 2342), K18 (2425), K22 (2160, 2323), K23 (1711), K38 (2283), K40 (2161), K41 (2380; a warning still lets a run pass), K45 (2423) |
| Narrowed, in the checks | K24 and K33 ([strict checks](strict-checks.md)), K52 ([the search for leaks](promise-list.md#the-search-for-leaks); the rig's gaps remain) |
| Attempted | K51 (2427) |
| Argued | K11 and K43 ([losses that no broker can see](losses-nobody-can-see.md)), K15's warnings (2285), K44 (2683) |
| Not reached | K15's billing (3610), K17 (118), K19 (2343), K46 (2344), K47 (2345), K49 (2347) |

## Tests and rules that were replaced

Every checker named here was a model that had not written the change. The list comes from the bugs' files, so it lacks any change that no file mentions.

| Changes | Checked by | Outcome |
| --- | --- | --- |
| Those before 7361b0ec, K25 to K37 | The author of [strict checks](strict-checks.md) | See that page. |
| That page's own rules and tests | [A tester at AB](promise-list.md#what-the-checks-found), and the testers of 3250 | They found 2264 and 3250. |
| With the fix of 884 | Its tester | One assertion was put back (2400). |
| With those of 963 and 2142 | Their testers | Two tests were weaker, and are mended (2476, 2457). |
| With those of 2141, 2452, 2454 and 2802 | Their testers | Three were weaker, and are mended (2810, 3066). |
| With that of 2741 | A tester of the readers | They were weaker, and now bound the refusals (3029). |
| With early second copies (2055, 2723), and the fixes to stalls, restores and native code | Their four testers | [Seven were mended](bugs/2728-tests-that-fixes-had-changed.md). |
| With those of 3422, 3423, 3425, 3501, 3521 and 3522 | A reader | As strict, but 3422's no longer checks that the last sound copy stays if a rebuild fails. |
| With the core's fixes | A review | [See its table](bugs/3229-the-cores-changed-tests.md). |

This page's author read the following against their earlier forms, and did not run them.

| Bug | Change | Verdict |
| --- | --- | --- |
| 2022 | Sheets in the tests of labels gained a column that sets something. | As strict. |
| 2024 | A result has the rows of the status that it asked for, and not of an earlier one. | As strict. |
| 2040 | A halt's details are read as the operator, and not as a customer. | As strict: both answers are asserted. |
| 2101 | The brokers' cost is the mean of three seeds, and not one seed's. | The limit and workload are the same. But seed 0 alone breaks that limit, so it is not as strict for one seed. |
| 2300, 2880 | A wait ends a race in the test. | As strict. The second now also requires the run to finish. |
| 3022 | Three bounds on refusals rose: 43 to 45, 64 to 67, and 0 to 7. | Looser. That is the price of refusing ambiguous tables, and the bug's file gives it. |
| 3162 | 75 runs are asked for, and not 90. | As strict: the count is exact, and the page's answers are unchanged. |
| 2363, 2742, 3222, 3360 | Tests that expected the bug now expect its absence. | Stricter. |
| 3402 | Two tests claim an empty archive first. | As strict. A new test covers the case with no claim. |
| 3420 | The rig allows a further start for each listed move. | Looser, and rightly so, as a move starts a copy. It takes status's word for the move. |
| 3421 | The rig shares credentials, and claims archives after an override. | No rule changed. |
| 3521 | A test kills its hosts only once the working copy has a snapshot to restore. | As strict: only its wait changed. |

No file names a checker for the tests that changed with 370, 760, 1644, 2027, 2160, 2263, 2329, 2348, 2472, 2622, 2921, 3169, 3500, 3523 and 3524. Each of those files says what changed.
