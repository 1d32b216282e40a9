# Results filled the brokers' disks and stopped Raft

Found by an independent tester of the brokers' storage.

**Symptom.** With no free byte on any broker, no job could be read or deleted, even after a restart.

**Cause.** Blobs had no reserve, and the Raft journal needs a new file every 30 s.

**Fix.** A voter refuses blobs of results and rejected records below 128 MB, and those of the control topic and the ledgers below 16 MB. A
bit of the blob's number tells them apart, which leaves the messages unchanged. Near the reserve, clients send small results as blobs too,
since a voter cannot refuse what Raft has ordered. That costs them one more sync. The job's results wait until older ones expire, or it is
cancelled.

The first version also applied the 128 MB to the chunks of small records. A tester noticed that unwritten chunks of the control topic would then
stop all appends, so chunks now have no reserve.

**Test.** `FullDiskTest`.

An independent tester of the fixes found that the reserve also refused the marker of a read, so reads and the status gave 503, and no result could expire. Values up to 128 bytes now stay inline (`FullDiskTest.resultsTopicTakesAReadMarkerWithinTheReserve`).
