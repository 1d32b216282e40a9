# A delayed cancel deleted the next job of that name

**Found by** an independent tester of the clients. `job cancel` timed out on a paused gateway and succeeded on the other. The job was submitted
again and loaded. When the first gateway resumed, it ran the queued `DELETE`, and the new job's input and results were gone.

**Cause.** Every write named its job only by name, which the gateway resolved when it got to the request.

**Fix.** The header `Job-Id` (`JobPrecondition`) on records, watermarks, updates and both deletions. The Java client, and so the command line, reads
the ID first. A gateway that knows another ID passes a control barrier before it refuses, because it may be the one that is behind.

**Cost.** One more request before each such call, and before a client's first batch. A `Producer` now fails when its job is replaced.

**Tests.** `JobIdentityTest`, `ResubmittedJobIT.acceptsWritesOnlyWithCurrentJobId`.
