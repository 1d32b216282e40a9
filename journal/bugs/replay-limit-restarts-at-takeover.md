# The replay limit's expiry restarted at each takeover

**Found by** a review of [the expiry](slow-recovery-under-replay-limit.md), and reproduced in the simulation.

**How it showed.** A job with a low `replay.max_records_per_second` lost its worker. Three minutes later a worker joined and got a partition, or a second worker failed.
Five minutes after the first loss, the window was still `unavailable`, or its revision was missing.

**Cause.** Each worker counted the 3.5 minutes from the start of its own backlog.

**Fix.** A backlog is at least as old as the job's recovery, whose start is in the control topic. Revisions may outlast a recovery, so they inherit its age for five minutes.
The time before the oldest current worker joined does not count. Otherwise a long outage of all workers, for which the limit matters most, would end it at once. No format changes.

**Cost.** A second failure late in a recovery is replayed without the limit.

**Test.** `ReplayLimitExpiryTest`. Three cases failed before, and the fourth checks the limit after an outage of ten minutes.
