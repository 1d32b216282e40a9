# An upgrade split the panes of a job that had been updated

**Found by** a model that tested the operator's tools, on real processes.

**Symptom.** An hourly job got any `job update` on commit 37541fa or 9f0999b9, and was upgraded to 00fc8218 while the ledger still had that entry.
A window with 40 acknowledged records was exact and final with 10, and valid batches got 503 until their hour ended.

**Cause.** A starting gateway applies the stored update again. 00fc8218 chose the split of the panes at that moment, so the ledger's plan gained an epoch with panes of a minute,
which the published plan of the same version lacked. The ledger then closed inside hourly panes. A worker took each part for the whole window, and the last part replaced the others.
The replay also voided acknowledged commits: those in flight during the update, and those behind one of the new closes.

**Fix.**

- An update stores its rule for splitting (`JobUpdate.splitRule`). One of format 2 splits nothing.
- `PlanGuard` compares the ledger's plan with the published one at each version, and stops the job with the problem `plan_conflict` if they differ. That covers any later change of the replay.
- A worker uses its shortcut for a window of one pane only if the whole pane is sealed.

**A ledger that 00fc8218 has written to.** Its entries were written for the wrong plan, and manifests of the wrong closes exist.

| option | verdict |
| --- | --- |
| Replay everything with the right plan | It reopens closed panes, and counts commits that were answered with 503. A gateway that starts from a later snapshot would disagree. |
| Return to the published plan | The open pane has closed in part, so it takes no batch until it ends. |
| **Replay as 00fc8218 did, then update the job** | Chosen. `LedgerReplica` converts a legacy prefix in both ways, and keeps the one that the next entry was written for. |

The update (`PlanRepair`) keeps the published plan, splits the panes that have closed in part, and stores the affected times. Open windows then count all committed rows.
The evidence is the ledger's last 1,024 closes. If older ones are gone, all earlier times of the unsplit epochs count as affected. The job's status names the windows under `suspect_windows` until their results expire.
Rows whose commits 00fc8218 voided are not recovered. Where a worker sees their notices, the window gets `missing_input` instead of a result.

A first attempt named only the panes with a close inside. A random job with lateness then had a damaged pane between two of them, so the times are now one span, extended by the lateness.

**Tests.** `UpdateFormatsTest` continues random jobs that each release has updated, and such jobs that 00fc8218 has then upgraded. `PlanConflictTest`.

**Cost.** The first start after an upgrade from 9f0999b9 or earlier applies the retained ledger twice. An affected job's version rises by one.
