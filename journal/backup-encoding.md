# What a backup keeps, and its certificate

## Problem

A window is usable only if all 200 districts and 6,000 feeders are within the budget, even when every
partition is restored. An exact backup of the 5-minute top-20 and distinct count is 16 MB for 9M
meters after 80 s. The targets were 8 MB with every key, and 2 MB late in the window.

## Decisions

| decision | alternative, and why not |
| --- | --- |
| Keys go by dictionary ID, as run lengths. | A 64-bit key costs ten times its rounded value. |
| Uniform steps from the ranking's cut-off. | Relative steps spend bits on small values, whose precision no result needs. |
| Steps are powers of two. | Any integer would save about half a bit a key, but needs a division for each. |
| One integer coder (unary rank of the bit length, then the bits) for every array. | Fixed widths pay for the largest value, and one hot key is 4,000 times the median. |
| A kept member is stored less its group's omitted range. | Storing true intervals makes adding two restored segments depend on which has the member. |
| Forecasts use bucket maxima. | Heaps gave a tighter local cut-off: 8.9 against 9.4 MB without hints, but took 19.0 against 16.5 ns a key. |

The first five alternatives were reasoned about, not built.

## Result

`benchmarks/run operators availability --seed 4`: 9M meters, 64 partitions, all restored, the whole
0.5% budget spent. MB by the window's phase at the backup. Every group was available and every bound
held. The controller spends half the budget on a first backup, which should cost one more bit a kept key.

| backup | hints from | 10% | 30% | 50% | 70% | 90% | 97% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| top-20 and distinct, every key | none | 7.6 | 8.8 | 9.2 | 9.3 | 9.4 | 9.4 |
| | the last pane | 4.2 | 6.2 | 6.8 | 7.0 | 7.1 | 7.2 |
| | the last window | 5.5 | 6.3 | 7.1 | 7.1 | 7.1 | 7.2 |
| light keys omitted | none | 7.6 | 8.8 | 9.2 | 9.3 | 7.3 | 4.5 |
| | the last pane | 4.2 | 6.2 | 6.8 | 7.0 | 3.1 | 0.9 |
| | the last window | 5.5 | 6.3 | 7.1 | 7.1 | 1.0 | 0.9 |
| feeder sums | none (exact: signs are mixed) | 0.81 | 0.88 | 0.92 | 0.94 | 0.95 | 0.96 |
| | the last window | 0.59 | 0.64 | 0.66 | 0.66 | 0.67 | 0.67 |

Rounding saves only 30% on feeder sums. Earlier versions of the policy also had no unavailable group
with 10-second windows, with 1,000 partitions, and with a 4x surge that starts or ends within the
window (the last two at one eighth of the size).

## Wrong guesses

No run had a bound that failed. These cost size or availability:

| guess | what happened | change |
| --- | --- | --- |
| A member may reach its group's top rate. | Districts with a hot key omitted nothing: 2.5 MB at 90%. | Use the upper quartile of the groups, and cap a group's own top rate. |
| A 10-second cut-off scales with time, corrected by each partition's own top values. | With 1,000 partitions those carry less noise than the cut-off: 8 of 25 districts unavailable. | Scale by at most time to the power 0.75. |
| What a member can still gain is proportional to the time left. | In a 10-second window one reading is a third of a total: 5 of 200 unavailable at 70%. | Use the square root. It ended omission at 70%, which had given 3.2 MB. |
| A very negative member is light. | One district unavailable with seed 3. | Keep members that are heavy in either direction; this fixed it. |
| A window's input goes on at a quarter of its rate or more. | When it stopped at 10%, 12 of 20 rankings were unavailable ([the audit](interface-audit.md)). | Choose steps from the rows so far. The table above predates this. |

One miss remains. With seed 3 and hints from the last pane, one feeder of 6,000 is unavailable when
backed up at 97%. Its total is -65 MWh, not near zero; we suspect a hot meter that changes sign.
With hints from a whole window it is available.

## Cost

Encoding takes 9 to 15 ns a key when exact, and 15 to 20 ns when rounded or omitting, against a target of a
few. It is about ten passes of 1 to 2 ns each; fusing them is the next step. Restoring 3M keys, with the
index build, takes 70 to 120 ms, against 100. The conditions are those of [the fold](fold-kernel.md).
