# A start after a power loss rewrote most segments

**Found by** a run with 600 workers, in which 12 brokers with about 2 GB each lost power. Results came 25 s after the restart command.

| seconds | phase | evidence |
| --- | --- | --- |
| 0 to 8 | The launcher and the broker start, while 604 clients connect. | The machines are over 85% busy. No thread was sampled, so this is not divided further. |
| 8 to 11 | The voters confirm each other's disks, and elect a leader. | They wait for the slowest voter. |
| 11 to 13 | A second election, and the stores confirm the metadata. | |
| **13 to 19** | **The stores load their segments, and serve no reader.** | Each machine *writes* 2 GB, of which about 0.4 GB are appends. The maintenance thread is 70 to 85% busy. |
| 19 to 25 | The workers read the input of the outage. | Each broker sends about 300 MB/s. |

**Cause.** A segment's index file is expendable, and was not synced. A segment without one is scanned, written again and synced, because a failed sync may have left its pages only in the cache.
That is meant for the last segment, but the power loss had dropped every index that was still in the page cache.

**Fix.** The index is synced. `SegmentFileTest.keepsIndexThroughPowerLoss` failed before. The format is unchanged.

**Cost.** One sync of a file and one of the directory for each segment of 32 MB, on the maintenance thread, for which no append waits.

**Not done.** The run was not repeated for this entry, so the gain of up to 6 s is an estimate. The first 13 s are unchanged.
A [class archive](../cold-start.md) might shorten them.
