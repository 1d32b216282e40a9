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

It also stopped a restore from copies that were taken one broker after another, which look like two old disks and a missed one. Such copies have seen each other's restarts,
so the voters also store the journal sequence at which each peer last started.

After a restore from such copies, a missed disk was still taken for the last copy. A restore deletes the witness files, so a broker now reports whether it had one at its start. One that had is no copy, and the voters wait.

**What remains.** If the operator deletes the witness file of the missed directory too, all disks and files equal those of a valid backup whose last copy was taken at the stop.
Only refusing every backup of successive copies would catch that. It would break a documented restore to prevent a mistake that loses nothing acknowledged, so it was not done.
Brokers that have replaced every voter since the backup still form a cluster of their own.
