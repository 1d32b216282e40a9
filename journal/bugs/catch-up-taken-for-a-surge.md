# A returning worker took its catch-up for a surge

**Found by** tracing the slow losses with string IDs, whose cause was [unknown](../takeover-before-the-close.md#results). The worst of three took 1,716 ms, 13 s after the same rack's return.

## Cause

Two partitions of a returned worker had no backup of their window, and most others none of the open pane. A trace of its messages showed 330 KB/s from the second input sample on, which is its share of the cap's base.

The cap falls to its base if the input exceeds the usual by 22%. A worker measured the input as the bytes that it read, and a new partition reads its whole open pane at once.
The two samples after a new partition were ignored, but only by a worker that already had a sample. A new worker therefore measured twice the real rate or more, and that peak decays by a tenth in 5 s.
By that decay, it stayed in a surge for 25 to 40 s after each return. In that time its due backups waited for the cap, and so did the keys for its standbys.

This does not depend on the keys' type. String keys only make a dictionary larger, and a pane without a backup slower to read.

## Fix

The rate is now the bytes of the scans that have caught up, divided by the integral of their share of the partitions. The rule that ignored samples is deleted.
A new worker still assumes a surge until its first sample, which now ends 2 s after its catch-up.

| option | why not |
| --- | --- |
| Ignore the first two samples of a new worker too. | It would assume a surge for 15 s, and a longer catch-up would still count. |
| Use the partitions' rates by event time. | They lag by a pane, and fall over two minutes. |

`SurgeBackupTest.sendsKeysFromNewWorkerSoonAfterItsCatchUp` fails without the fix. [Backups after a return](../backups-after-a-return.md) has the measurements.
