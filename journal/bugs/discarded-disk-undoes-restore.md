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

**Cost.** A backup has one more step. Without it, copies from the same moment work as before, and are not protected against brokers that have replaced all voters.
If all brokers crash after only the longest copy has deleted its marker, the others wait, and the restore must be repeated.
Two groups that do not hear each other cannot know of each other.
