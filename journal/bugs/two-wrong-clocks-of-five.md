# Two wrong clocks of five moved the log's time

**Found by** a model that tested the operator's tools. With two voters down, the other three restarted. The watermark jumped 2 days ahead, so valid records were late.

**Cause.** `MedianClock` trusted the median of any three clocks.

**Fix.** A median counts only if all clocks are known, or most voters agree. Otherwise the earlier agreed time selects a clock, as it did for two.

**Test.** `AppendTimeTest.ignoresTwoWrongClocksOfFiveAfterRestarts`.
