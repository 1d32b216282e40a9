# The replay limit never lapsed for a backlog of revisions

Found by a model that tested the core under faults. With `replay.max_records_per_second`, windows were not final 7 minutes after a recovery.

A worker measured the backlog's age from when it last had nothing to read, which it has whenever the admitted rounds need only other workers. In a live job, the age of the oldest pending round now counts too.

`BacklogPassTest.endsReplayLimitForRoundsThatAlternateBetweenWorkers` shows it. A round that waits for lost input lifts the limit for the other revisions.
