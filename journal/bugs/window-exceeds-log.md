# A window that filled the log stopped its job

**Problem.** At 800,000 readings/s, a 60 s window filled a log of 64 MiB in 13 s. Its producers got 429, which renews their holds. So the window never closed, the log never shrank, and the state was `running`.

| option | verdict |
| --- | --- |
| Let refused producers time out | The clock closes the window, and every waiting reading is `late`. Exact results would show a fraction of the load. |
| Allow the limit twice | Moves the deadlock. |
| Ignore the limit while the window is open | One job fills the disks of all. |
| **Exceed it by up to half of the free disk space** | Chosen for a live job's named producers and source. |
| **Pause, and let `job update` raise it** | Chosen for a backfill, whose input can wait, and beyond that half. |

A refusal helps only while a final window awaits its result, so that case still gets 429. Anonymous requests hold no window, and keep their documented 429.
Durable checkpoints will remove the need for the excess.

**Wrong guess.** The ledger's released time does not tell whether input is releasable: a live job is released at twice real time, so producers would wait for half a window. The rule uses the oldest window without a final result.

Every gateway now polls the log's size while the ledger has new blocks, so that each reports `log_full`. Full disks and full manifests are reported in the same way.

**Result.** In the same run the log reached 339 MB, the state was `degraded` and then `running`, 6 of 3,920 requests got 429, no record was late, and all 207 versions were exact and right.

**Tests.** `LogSizeLimitTest`.
