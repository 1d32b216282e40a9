# During a job update, a stored batch was answered with 429

**Found by:** an independent tester of the core.

**How it showed:** an anonymous batch with one `future` record got "the job was updated while the request was in flight", was sent again, and counted twice: 5 batches in 30 updates.

**Cause:** a gateway derives each command's outcome from the state after the whole entry. In an entry with a commit and then an update, the commit had applied.
Since [the boundary ignores rejected records](rejected-record-moves-boundary.md), that commit could reach beyond it, and so looked outdated afterwards.

**Fix:** an update comes first in its entry, as the commands that move trim offsets already did. The closed time is taken from before the entry, so it has no such fault.

**Test:** `JobUpdateTest.storesNothingOfRefusedBatchThatSharesItsEntryWithAnUpdate`.
