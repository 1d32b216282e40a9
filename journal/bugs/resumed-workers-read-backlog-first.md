# Resumed workers read their backlog before the live window

**Found by** two runs with 600 workers, which paused all of them and resumed them in a surge to 8M readings/s.
The window that ended 4 s after the return took 55 s in the first run, and 14.4 s in the second, whose pause lasted 133 s. [An earlier fix](recovery-stalls.md) had only stopped the hedges.

## The trace of the second run

| seconds after the return | event |
| --- | --- |
| 0 | Every worker reads on where it stopped, 13 panes behind. Workers and voters are 75 to 93% busy. |
| 2.8, 3.9, 7.1 | 10%, half and all of the workers have applied the closes of the pause. |
| 4.9 | The live window closes. |
| 5 to 7 | The lag has persisted for 2 s, and 459 partitions skip to the closed time. For many, that is now past the live window. |
| 18.2 | The last of 355 replays seals the live window's pane, in competition with the replay of the backlog. |

## The evictions

**A wrong guess:** that the 90 evicted workers were healthy. A worker logs its eviction when it runs again, so all 90 lines follow the return.
The watchers' logs show that the gateways reported 87 workers **during the pause**, about ten every 4.6 s. They cannot tell those from dead ones, so this stays.

Three evictions were false. The workers of two slow machines answered no heartbeat for 4 s, after the pause had closed their connections.
Resumed watchers also reported two gateways and a worker for such a closed connection, which was refuted.

## Fixes

Each applies to a node that was itself paused for 15 s or more.

| change | test, which failed before |
| --- | --- |
| It reads no live input until it has applied the closes of the pause, for at most 5 s. A lagging partition then skips at once to the pane in which the worker resumed (`ResumePolicy`). | `ResumedWorkersTest.finishesNextWindowWithinTwoSeconds` |
| In a job of 200 partitions or more, replay waits until the next window is finished, as after a restart. | `ResumedWorkersTest.defersReplayOfLargeJobUntilNextWindowIsFinished` |
| For 15 s it ignores closed connections, and allows 8 s of silence or lag, as for a new member. | `FailureDetectionTest.evictsNobodyWhileMembersResumeFromLongPause` |
| Its tick is due one interval after the pause. Ticks are staggered by 250 ms for each member, so about 530 were due at once. | `FailureDetectionTest.appendsFewTicksAfterLongPause` |

**What failed.** Skipping to where a new partition starts (`LiveStart`) includes the windows of the last 12 s. That is one more pane, and the live window then missed 2 s in two of the test's four cases.

**Cost.** A peer that fails during the pause is evicted after up to 8 s instead of at once, unless a watcher kept running. A large job's backlog becomes exact up to one window later.

The tests of the skip and the deferral are simulations with three workers, which charge a set time for each input record. Without the skip, two of its four cases fail. The figures above precede the fixes.

**On real processes,** 12 workers on 8 cores took 2M readings/s, were paused for 70 s, and resumed 4 s before a window's end. Each build ran once, and they differ in other changes too.

| | 2290b97f | with the fixes |
| --- | --- | --- |
| delay of that window, s | 2.39 | 0.71 |
| all exact after the return, s | 11.3 | 11.5 |

**What remains.** A partition whose worker was evicted during the pause starts on its new worker by `LiveStart`, and so reads one more pane before the live one. With 600 workers, 153 partitions started from the log.
