# `ingest` can report counted records as late

**Found by** reading the documented limits. A gateway forgets a batch's answer after 10 minutes, and then answers a repeat for a closed window with `late`. No result is wrong.

**Fixed** for a command that is suspended with a batch in flight, and retries after that time: its late records are now `unconfirmed`, as after a kill.
Test: `RepeatedLoadTest.reportsLateRetryAsUnconfirmedOnceItsFirstAnswerMayHaveExpired`.

**Fixed** [later](repeat-after-ten-minutes.md) for a repeat without the progress directory.

An attempt kept the last 32,768 expired answers in each gateway's memory. `ExpiredAnswerTest` then passed, but the answer depended on whether that gateway had restarted, so it was not merged.
