# Two racks left partitions without a backup

**Found by** a model that ran [the national fleet](../national-fleet.md) at a fault tolerance of 2. After the loss of two racks at 32M readings/s, a 5-minute result took 14.9 s.

**Cause.** The tolerance reached only the brokers. A partition whose primary and standby were in the two racks had no backup, because the reserve got one only after a first failure.

**Fix.** Workers ask the log for the tolerance. At 2, a primary always sends its sealed panes to the reserve too, and the reserve probes it as often as the standby does.
The reserve gets no open panes: they are most of the bytes, and reading one pane again takes a thirtieth of the window. It gets keys only if the query has no self-contained backup, and after all else that is due.

**Cost.** At a tolerance of 2 only: up to twice the bytes and encoding time of sealed panes, within the unchanged cap, and a second copy in memory. Neither this cost nor the gain was measured on real processes.

**Test.** `RecoveryWithoutBackupTest.servesResultWithinTwoSecondsAfterLossOfTwoRacksAtToleranceOfTwo`. The same fault at a tolerance of 1 is still expected to fail.

## Related gaps that remain

- **A second loss in a surge, without an error budget** (`SurgeBackupTest`). The new standbys need 28 MB of keys within 12 s, and the cap of a surge admits at most 20 MB in 10 s, which the same class asserts.
  Exempting the keys was tried: the result is then on time, but they take 28.9 MB in those 10 s. That trades one promise for the other. A second standby did not help in that test, probably because the cap had not admitted both dictionaries before the surge.
  A standby that could continue a dead primary's dictionary would need no keys. That is not built.
- **Over 8 unfinished steps of a `CUMULATE`** (`WindowOperatorTest`). [Fixed later](unfinished-steps-have-no-backup.md). Late rows of a `HOP`, which were listed with it, [have a backup](hopping-late-rows-have-no-backup.md).
