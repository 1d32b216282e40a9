# An interrupted `takeResult` skipped results

**Found by** an independent tester of the clients: a reader that was interrupted and called again got 18 to 29 of 50 windows.

**Cause.** The exception discarded the part of an event that had been read, and the next call ignored the rest.

**Fix.** Any exception closes the stream, and the next call resumes from the last whole event.

**Test.** `RidethroughClientTest.subscriberRepeatsEventThatInterruptHasCut`.
