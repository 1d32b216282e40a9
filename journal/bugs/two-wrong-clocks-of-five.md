# Two wrong clocks of five moved the log's time

**Found by** a model that tested the operator's tools. With two voters down, the other three restarted. The watermark jumped 2 days ahead, so valid records were late.

**Cause.** `MedianClock` trusted the median of any three clocks.

**Fix.** A median counts only if all clocks are known, or most voters agree. Otherwise the earlier agreed time selects a clock, as it did for two.

**Test.** `AppendTimeTest.ignoresTwoWrongClocksOfFiveAfterRestarts`.

## Clocks that are under 20 s ahead

A model that tested the core once saw the log follow two clocks that were 15 s ahead, after the three running voters of five had restarted. It was not reproduced.
`ignoresTwoWrongClocksOfFiveAfterASimultaneousRestart` passes, because the brokers' records of the agreed time outvote the two. With those records deleted, the time was 15 s ahead in 2 of 2 cases, but a reboot that loses them also keeps three of five voters from resuming.
Taking the lowest of three clocks would cover that, and let one slow clock delay results by up to 20 s. It was not built without the cause.
