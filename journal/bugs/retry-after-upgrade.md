# A retry across an upgrade got another answer

**Found by:** the independent tester of the operator's tools.

**How it showed:** Batches of 0.1.0 with a record whose validity had changed got 200 for a record that was not counted, and 422 for one that was.

**Cause:** The reply came from the new release's parser.

**Fix:** Commits of the earlier formats have no hash of their invalid rows, but every release listed them before it committed. `AnswerRestorer` takes the entries with the
batch's producer, sequence and record text. It answers 409 if the list has been trimmed since, or if an entry may belong to another body with that sequence.

**Test:** `StoredAnswerTest`, on the stored samples of both earlier formats.

**Truncated lists:** the list may have only a batch's first 100 rejections, and the old commit does not say so. The first fix trusted the new parse for the later rows, which could give a false answer.
A listing now counts as truncated if it has exactly 100 entries, a multiple of 1,000, or 256 KiB. The repeat then gets 409, unless all later rows are late or future. Any other listing is complete, and decides every row.
`KnownUpgradeBugsTest.refusesRepeatWhoseListedRejectionsMayBeIncomplete` failed without this; it was not rerun on real processes.
A second reader found it weaker than the expected failure that it replaced, which demands the first answer, so both are kept.

**What remains:** those repeats, and one that shares its sequence with a body that had an invalid record, get 409 instead of their answer (`KnownUpgradeBugsTest`).

**Cost:** the first repeat of each batch of an earlier release reads the rejected list.

An attempt used the rejection counts of ledger format 2 to tell whether a list is complete. Both cases of `KnownUpgradeBugsTest` then passed. It was not merged: snapshots lack those counts,
so does 0.1.0, and its other tests had not finished.
