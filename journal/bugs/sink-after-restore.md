# After a restore, a sink skipped new results

Found by an independent tester of the operator's tools.

**Symptom.** After the documented restore, windows that were published before the sink's session started never reached its topic, without an error.

**Cause.** A position is an offset of the results topic. The user's Kafka kept it, while the restore gave those offsets to new records. `Last-Event-ID` had the same fault.

**Fix.** A position also holds the latest time of publication up to its offset. A stream resumes before any version that is later than that.
Limiting the position to the log's end is not enough, because the log may have passed it again. A position of an earlier release has no time, and gets only that limit.

**Test.** `ResultServiceTest.resumesWithEveryResultThatFollowsARestore`, with a log that has and has not passed the position.

**Cost.** An event ID is 15 bytes longer.
