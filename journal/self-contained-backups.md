# A backup that needs no key dictionary

## Problem

Every backup referred to keys by their IDs, so a new standby first needed the dictionary: 1.7 MB for each of Gridwell's 48 partitions. In a surge the cap is 2 MB/s.
After one rack's loss and return, 64 sessions needed 109 MB. A second loss then found 8 of 16 partitions without a backup, and `surge` took 4.4 to 5.5 s.

## Decision

`SelfContainedBackup` lists the heavy members with their values, and the light members that the open pane has not seen. The standby reads that *key pane* anyway,
and gives each unlisted key in it the interval of a light member. The interval contains 0, so it also holds for a key that is new in that pane.
The sum has exactly the true keys, and distinct counts stay exact.

| option | outcome |
| --- | --- |
| A longer freeze of standby moves | Rejected: it hid the cause, and left a whole rack to two standbys. |
| Window backups before keys | Kept, but alone it gave 4.5 s in a prototype: one partition without keys is enough. |
| Fingerprints instead of keys | Rejected: a match does not prove that a key is old, so a distinct count gets no upper bound. |
| A smaller dictionary, sorted and Elias-Fano coded | Not built: 7 instead of 9 bytes for random 64-bit IDs, by calculation. |
| The standby learns the keys from the log | Rejected: about five rows a key, or 70 bytes. It only moves the bytes to another counter. |
| Several sealed panes as key panes | Not built. It would cover 100M meters at 8M/s, where a pane lacks 45% of the keys. |

## Details that were not obvious

- **NULL.** A key that has only NULLs in the key pane may be absent from the slice, so its sum may be NULL. Both sides use only the keys without a NULL measure.
- **Replay starts before the key pane is sealed.** Restoring the backup at the seal would have found its panes partly read, and refused it. So `PendingSlice` reserves an empty part at once,
  and keeps the window from being emitted or backed up until the part is filled.
- **No history is needed.** Other backups omit values only after earlier windows have shown that this is safe. This one has no alternative, so it omits in a job's first window too.
- **A message of keys was limited by count.** With keys of 200 bytes, one message overdrew the cap by 10 s and blocked a due backup of 77 bytes. It is now limited to 128 KB.
- **Smaller messages exposed a fragile session.** One reordered message restarted it, and a 30 MB dictionary never completed in the simulation. A standby now waits for the gap.

It does not apply to hopping windows, whose older slices do not contain the open pane, or with `error_budget: 0`, because its result is labelled approximate.

## Checks

`CertificatePropertyTest` compares it with the reference model, also as a backup of restored state. `SurgeBackupTest` covers it in a simulated cluster.
The seeded simulation has too few keys to choose it. With its thresholds removed by hand, 300 seeds decoded it 24 times without a wrong value or bound.
One seed failed for another reason, a generated join above its limit.

[Continuous protection](continuous-protection.md) has the measurements.
