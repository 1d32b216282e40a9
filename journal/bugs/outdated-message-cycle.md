# A new reader waited for a message that was already committed

**Found by** an independent tester of the fix for delayed periodic messages, in the model of a topic. After a change of reader, a rare partition held the windows until its next message.

**Cause.** A changed message cycle was reported only at the report interval of 1 s. A reader that took over within it inherited the cycle from before the last message, and took that message for overdue.

**Fix.** A change of the cycle is reported at once.

**Test.** `SourceBacklogTest.holdsNoWindowForAMessageThatThePreviousReaderHasCommitted`. It was not reproduced on real processes.

**Cost.** One report for each message of a rare periodic partition.
