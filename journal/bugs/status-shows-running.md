# A stalled job showed `running`, and an idle one its last input rate

**Found by** independent testers of the workers, the brokers' storage and the dashboard.

| symptom | cause | fix |
| --- | --- | --- |
| A suspended job was `running` during each retry. | Only a worker without a runner reported a reason. | It reports the reason until the retry has finished the windows that were closed at the suspension, and has read the next pane. |
| Results that waited for disk space had no trace. | The root retries appends silently. | After 10 s it reports the wait and the least free disk space, and the job is `suspended`. |
| `input_rows_per_second` never fell. | It is the backup controller's estimate, which only panes with rows update. | A partition reports 0 after 10 s without a row, or in a live job after a pane more. |

The first version of the first fix trusted `LogScan.hasCaughtUp`, which also turns true when the log does not answer.

**Test.** Three cases of `JobLifecycleTest`, which failed before.
