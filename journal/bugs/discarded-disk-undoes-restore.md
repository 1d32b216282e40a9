# A discarded disk undid a restore

**Found by** a model that tested the operator's tools. One directory was not restored, and started with the others. Its longer log replaced theirs, without an error.

**Cause.** Until the restored log commits an entry, it is a prefix of the discarded one, like any old disk.

**Fix.** Each voter stores the terms that the others have synced (`DiskInspection`). A disk with an earlier term than a longer log remembers is known to be old. With too many of those,
the voters wait, and name the directory to delete.

**Test.** `PartialRestoreTest`.

| option | verdict |
| --- | --- |
| A restore command that writes a new history ID | Exact, but a restore that follows the earlier manual would stay unsafe. |
| Wait if most voters lack an entry that the longest log has committed | Also stops one old disk beside one lagging voter, which must recover by itself. |
| Prefer the majority's log | Loses records after two accidental old disks. |
| Remember the peers' terms | **Chosen.** The start after a backup always begins a new term. |

The first version left two races, which directed tests then showed:

- Only some restored voters had heard the discarded disk, and the others went on. A waiting voter now names the longer log in its reports.
- The disk appeared between the voters' admission and their first commit. They now ignore it, and it does not take a leader as confirmed before that commit.

## Successive copies, and brokers that replaced all voters

That rule also stopped a restore from copies that were taken one broker after another, which look like two old disks and a missed one. Two attempts tried to recognize such copies: by their having seen each other's restarts,
and by their deleted witness files. Three cases remained, and a model that fixed the log wrote a failing test for each:

| case | why the restore was undone |
| --- | --- |
| The missed directory's witness file is deleted too. | All disks and files equal those of a valid backup whose last copy was taken at the stop. |
| No election follows the last copy. This one was not known. | A follower's restart begins no term, so that copy did not look old. |
| Brokers that have replaced all voters start too. | The copies looked like former voters, and deleted their logs. |

The disks lack the fact that decides it, so the operator must supply it.

| option | verdict |
| --- | --- |
| A step in the restore that marks the data directories | The loop that deletes a missed directory's witness file would mark it too. |
| Refuse successive copies unless `--trust-disk` is given | The operator would pass it in both cases. |
| Recognize a copy by its inode or birth time | Wrong for volume snapshots, and inodes are reused. |
| **A marker file in the backup's copies, which the first write deletes** | **Chosen.** A missed directory has not come from the backup, so it cannot have one. It can be added to existing backups. |

**Fix.**

- A marked copy is known to be old beside any unmarked disk with a longer log. If it is no member there, it waits, unless most of its own voters have continued. Until then it knows no leader, so it deletes nothing.
- Unmarked disks are judged by their first write after each start as well as by their term. So unmarked successive copies wait, and the message names the marker.
- No broker leads beside a majority of voters with another history (`RivalDetector`). If both groups have committed since their start, both wait.

The first version failed 5 of 40 seeds in which all six brokers start within milliseconds. A sample that the missed broker had taken before the restored voters' first commit still matched, and they stored its members.
A first match must now reach beyond the restored log. One of 87 further runs admitted the slowest copy with the missed broker's term, since the other two had continued. It now waits for any newer disk that is not their member.

A model that tested this fix then replaced a lost disk with its marked copy from before a change of the voters. That broker waited for good, and after a growth or a raised fault tolerance it stopped the cluster as a rival.
At first every marked copy had waited unless most of its own voters had continued. Now a member's copy takes the path of an old disk, and a rival must exceed the bad disks that the cluster tolerates.

`OrderedFaultTest` with seed 5 then showed a cost of the finer rule. Four of five voters waited for the fifth, because one old disk among them was now known to be old. A single disk that has all its terms counts as before there.

**Cost.** A backup has one more step. Without it, copies from the same moment work as before.
Two groups that do not hear each other cannot know of each other.

## Unmarked copies beside brokers that replaced their voters

**Found by** the model that added the marker. A backup that follows the manual of 00fc8218 has none. Its copies looked like former voters, and deleted their logs.
That also happened if only two of three voters had been replaced.

| option | verdict |
| --- | --- |
| Stop if most voters of one configuration report it while a later one is committed | Exact, but the copy that starts first has deleted its log by then. |
| Remember the terms of former voters | 00fc8218 stored none, and a broker that joins later has never heard them. |
| Treat every disk of a former voter like a marked copy | A broker that was replaced while it was down would wait whenever one other is down, which is when it is needed. Two such brokers would stop a healthy cluster as a rival. |
| **Wait only if most of the disk's voters are no voters of the newer log, and none of the reports rules out that most were restored** | **Chosen.** If most are still voters, their old disks stop the newer log anyway. |

Waiting unmarked disks are a rival only if a majority of them end in the same configuration. A majority stores each change of it, so brokers that were replaced one after another never do.

**Test.** `PartialRestoreTest`: 6 of 7 new cases failed before the fix. In the other, the restored brokers had committed before the missed ones started. 168 further runs, with all six brokers starting within 120 ms, passed.
`rebootedFormerVotersDoNotStopTheirReplacements` covers the healthy case.

**Cost.** A former voter that reboots waits if another of its voters has been replaced and is not running, until its directory is deleted or the leader needs its vote.
Copies that are a minority of a grown cluster's voters [cannot be told from old disks](../proof-reverted-brokers.md#a-restore-that-misses-most-of-a-grown-cluster).

## A crash at the start of a restore

**Found by** a model that tested the marker. If only the longest copy had deleted its marker before a crash, the others took it for a missed directory, and waited.

| option | verdict |
| --- | --- |
| Delete the marker at the first commit | The same state arises one step later. |
| Rename the marker at the first write, and delete it when the log grows | The deletion and the new entry are two writes, and either order has a crash that misjudges the disk. |
| **Replace it with a file that names the end of the log** | **Chosen.** It expires with the first new entry, atomically. |

Such a copy counts against no other copy. Beside an unmarked disk it is judged by its synced terms, like any disk. A log grows only after an election, so by then a majority has replaced its markers, and the rest are tolerated as old disks.

**Test.** `BackupMarkerTest.resumesAfterACrashAtTheStartOfARestore` cuts the power of one or all brokers at seven moments. 7 of its 28 cases failed before the fix.
It replaces a test that built the state by hand, with one copy unmarked. No crash leaves that state now, and it equals a missed directory, for which `discardedDiskWithoutItsWitnessFileDoesNotUndoARestoreFromSuccessiveCopies` requires the wait.
