# Keys of finished windows stayed until the job's longest window ended

**Found by** the independent tester of the workers: 2,000 new keys in each 10 s window, beside a daily total, suspended the job for good.

**Cause.** All dictionaries were compacted once for each longest window of the job, and never during replay.

**Fix.** Each aggregation follows its own longest window (`CompactionSchedule`). Replay compacts too once the dictionary has doubled. Without that condition it could drop the restored keys during a takeover.

**Test.** `WorkerMemoryTest.dropsKeysOfShortWindowsBeforeLongWindowEnds`, live and replayed. Both were suspended before.

**Cost.** Each compaction starts a new backup session, which for such a job can now happen every minute.
