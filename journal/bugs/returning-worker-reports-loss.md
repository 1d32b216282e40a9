# A returning worker reported trimmed input as missing

**Found by** the independent tester of the core, once. After 35 s of packet loss at one worker, the job was briefly `degraded`, with a `missing_input` for
finished windows. About 13 more fault cycles on real processes did not repeat it; the simulation does.

**Cause.** The evicted worker read the input before the control topic. It took itself for the primary, and the input that its successor had finished was trimmed.

**Fix.** A worker reports a change of its lost panes only after a barrier on the control topic.

**Cost.** A real loss is reported up to 200 ms and one barrier later.

**Test.** `ReturningWorkerTest`. A later tester dropped all packets of the connections that two of five real workers had opened, for 35 s, under 1 s windows, and polled the status every 30 ms.
Commit 37541fa reported missing input from the first cycle on, and the new code in none of seven.
