# One small request created more windows than a gateway could index

Found by a model that tested limits.

**Symptom.** 365 records and eight hopping queries gave 4.2M windows. A gateway of 512 MiB exited after 1.7M results, and again after each restart.

**Cause.** Only input was refused, by the windows of earlier requests, and never for the producer that holds open windows. Nothing paused the results.

**Fix.** `SealPacer` lets a gateway seal closed windows only as far as its index has room. The others keep their input, and the job has the problem `result_index_full` until results expire.
[The design](../gateway-memory.md#more-windows-than-the-index-holds) has the options. It also ends two kinds of 429 that one job's forecast caused for another.

**Test.** `PacedSealingTest`, and three cases of `ResultIndexMemoryTest` that were expected to fail.

**A regression.** A commit named 16 ranges of panes, and then only the span of the rest, so the pacer stepped through a sparse batch's empty time.
100 bursts over five years with `HOP(1 s, 1 min)` became exact after 47 s, against 11 s. A commit now names up to 256 ranges, if each follows a gap of 1,000 panes: the same case took 16 s in one run, at a load average near 100.
Other input writes the same commits as before. More ranges would displace other batches' from the 1,024 that the ledger keeps, so beyond that the steps remain.
