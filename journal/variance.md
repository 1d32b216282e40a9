# Variance and standard deviation

A result must be the same in any order of merging, and a bound must be certain.

| option | verdict |
| --- | --- |
| Welford's update in doubles | Depends on the order. |
| `SUM(x * x)` as a derived column | The gateway would store a second column, and reject every row whose square exceeds 64 bits: from 3,037 at scale 6. |
| An accumulator of 192 bits | A second layout in every codec, merger and backup. |
| **Two ordinary sums, of the high and the low 64 bits of each square** | Each already has 128 bits, so nothing overflows below 2^47 rows. Workers square the stored column. |

The root computes `(n * Q - S^2) / (n * (n - 1))` without rounding, and rounds once. For a standard deviation, quotient and root are one
operator: the root of a variance that is rounded to 6 digits would be off by up to 0.0007.

Interval arithmetic gives bounds, but useless ones. For 230 V with a deviation of 2 V, an error of 0.1% in the sum is 26 times the variance.
So backups keep these four sums exact, and a recovered deviation has bounds of zero width. A `SUM` of the same column in the same aggregation is then exact too.

H2 computes these functions in doubles, so the SQL oracle evaluates the formula in decimals. The simulation's oracle sums squared deviations from the mean.

## The order of text keys

The result builder sorted groups in UTF-8 order, and the result codec sorted them again with `String.compareTo`. No test saw it: the builder's tests skip
the codec, and the simulation compared sets. It now checks the order.
