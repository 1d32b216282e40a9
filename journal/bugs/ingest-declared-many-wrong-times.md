# `ingest` declared the wrong time of many records

**Found by** the model that fixed [a single wrong time](ingest-declared-wrong-time.md), as the rest of that bug. If a fifth of a file's records had a later year, windows closed up to that year, and later loads were `late`.

**Cause.** Only the latest tenth of a load closed nothing.

| option | verdict |
| --- | --- |
| Declare a watermark only when the log is nearly full | It is safe for any wrong time, but nearly every load would give no result without `--close-windows`, which needs the admin token. |
| Stop at a gap longer than the records before it | A load of ten working days would stop at its first night. |
| **Stop at a gap longer than the whole load would last at its rate so far** | Chosen. Only it was built. |

**Fix.** `LoadWatermark` measures the rate from the record at a twentieth of the load, and looks for the gap from a tenth on, so that a few wrong *earlier* times change nothing.
A file with 800 wrong and 100 right records now closes no window after the right ones. Four working weeks with nights and weekends close as before.

The records that close nothing stay in the log, so they are now limited to an estimated quarter of `max_log_size`. That also bounds the latest tenth, which could have filled a small log.

**Cost.** After a true gap of that length, windows close with the next load or with `--close-windows`.

**Second fix.** Over a tenth of wrong times without such a gap still closed windows. [The proof](../proof-watermarks.md#wrong-times-in-a-loaded-file) that no rule avoids this assumed that a load must close windows by itself.
But `source.mode: backfill` promises that wrong times do no harm. So a load now declares nothing, unless `--trust-times` or `--close-windows` is given; the rule above then applies.
Input that may exceed the log is refused before anything is sent. Closing only when the log is nearly full was rejected, since large loads would keep the loss.

The first version hung on real processes: once several loads had filled the log, a load with `--trust-times` got 429, and so never declared a watermark. It now sends one in an empty request before its first batch, and takes small batches if its probe of the body size is refused for 10 s.
Sending it before that probe was wrong too: a model that tested the fix showed that a load which was then refused for an overlap had already closed windows.

**Cost of that.** Such a job has no result until one of the options is given. A load into a job that earlier loads had filled reported the option only after the retry timeout of 9 minutes. `FullLogMonitor` now reads the job's status every 2 s while a request waits, and ends the load at `log_full` (`UntrustedTimesTest.namesTheOptionBeforeTheRetryTimeoutIfTheLogIsFull`).

**Tests.** `UntrustedTimesTest`, `RepeatedLoadTest`, `LoadWatermarkTest`.
