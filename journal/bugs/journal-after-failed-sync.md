# A restart during fsync errors deleted the only durable Raft journal

**Found by** the independent tester of power loss and Raft recovery. After failed syncs, a restart and a reboot, every journal file held only zeros.

**Cause.** After a failed sync, Linux marks the pages clean, so the next process read the file from the page cache, and its own sync succeeded without
writing. It then deleted the older file before it wrote a newer one.

**Fix.** A write deletes only the file that it replaces. The others go after this process has synced a newer file. Recovery no longer syncs, which
proved nothing, and a file that cannot be read keeps its number.

**Test.** `JournalFilesTest`.

**Cost.** One more file for each restart while syncs fail.
