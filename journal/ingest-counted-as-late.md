# `ingest` can report counted records as late

**Found by** reading the documented limits. A gateway forgets a batch's answer after 10 minutes, and then answers a repeat for a closed window with `late`. No result is wrong.

**Fixed** for a command that is suspended with a batch in flight, and retries after that time: its late records are now `unconfirmed`, as after a kill.
Test: `RepeatedLoadTest.reportsLateRetryAsUnconfirmedOnceItsFirstAnswerMayHaveExpired`.

**Open** for a repeat without the progress directory, which `ExpiredAnswerTest` shows. The client cannot tell it from a first load that is too late: both get the
same answers, and the job's status drops a producer after 10 minutes too. A fix needs the ledger to keep an entry for each load for the life of the job,
which was not built. The command's message now names both possibilities.

An attempt kept the last 32,768 expired answers in each gateway's memory. `ExpiredAnswerTest` then passed, but the answer depended on whether that gateway had restarted, so it was not merged.
