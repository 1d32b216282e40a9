# A table without room for two copies was never trimmed from the log

**Found by** the model that fixed the tables' memory. A snapshot held all its records and a rebuilt table, so it waited for free memory of twice the table's size, and the log grew meanwhile.

**Fix.** With less memory, each part of about 2 MB is appended before the next is encoded, and the table is rebuilt only if one copy fits. Dead rows that a snapshot has omitted no longer make the next one due.

**Cost.** That shard's reader waits for the appends, so a change of the table, and the records after it, wait too. A worker with enough memory works as before.

**Test.** `ShardCompactorTest`.
