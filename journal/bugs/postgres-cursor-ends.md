# A pause or a job update ended a cursor

**Found by** a model that tested the ways in and out.

**Symptom.** The first `FETCH` 12 s after `DECLARE` failed on a healthy cluster, and the cursor was gone. So was a cursor whose query got new SQL, once its session listed the tables again.

**Cause.** Without polls, barriers are 60 s apart, but a poll failed if the last one was over 8 s old. Any error discarded the cursor. The gateway knew only the query indexes of the session's last statement.

**Fix.** The first poll waits for the barrier that it starts. A subscription that fails while it waits keeps its position. The gateway keeps every query index that a session has listed while the job exists.

**Test.** `ResultServiceTest.servesFirstPollAfterPause`, and `SessionLifetimeTest.keepsSubscriptionAfterFailedWait` and `keepsCursorWhenUpdateChangesIndexOfQuery`.
