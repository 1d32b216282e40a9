# A restarted producer got 409 for new batches

**Found by:** an independent tester of [the archive of answers](repeat-after-ten-minutes.md).

**How it showed:** a producer restarted with the same ID at sequence 0, after its answers had expired. Its new batches with only late records got 409 instead of 422.
They were neither listed nor counted as rejected, and the ledger did not learn of the restart.

**Cause:** the archive kept the bounds of each producer's sequences and event times, and refused any late batch within them as a possible repeat. A new body can be within them too.

**Fix:** the bounds and their 409 are removed. Another body is always another batch, whereas an answer is promised only for 10 minutes.
Clearing the bounds at a restart was rejected, because sequence 1 may arrive before the sequence 0 that shows the restart.

**Test:** `ExpiredAnswerTest.answersNewBodiesOfRestartedProducerWhoseAnswersAreForgotten` failed without the fix.
On real processes, after 700 s, three such batches got 409 before the fix, and 422 after it, as on 37541fa.

**Cost:** a repeat after 10 minutes and 4,096 later batches again reports its counted records in closed windows as `late`.
The test of its 409 became the expected failure `repeatsForgottenAnswerOfBatchInClosedWindow`.
