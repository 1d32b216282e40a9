# A gateway that was paused for 10 minutes could apply its last entry twice

**Found by** a model that read the code; no script showed it. A gateway appends an entry again until it has read it back, and the ledger ignores the copy by its writer's sequence.
`WriterTable` removed a writer after 10 minutes without an entry. The copy could then count rejections twice, or repeat a table change after later ones.

**Fix.** From ledger version 7 on, the table keeps the 256 latest idle writers, whatever their age. Entries of version 6 keep the old rule, so they replay with the same outcome.

**Tests.** `WriterTableTest`.
