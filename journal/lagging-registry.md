# A schema registry that lagged for 10 s made the source reject valid messages

**Found by** a review of the limits in [an earlier entry](registry-formats.md).

**Cause.** A lagging registry and one that never had the ID give the same answer. The reader believed the first URL that answered, waited 10 s, and after one unknown ID did not wait at all for a minute.

**Fix.** It asks every URL. A registry assigns ascending IDs, so the reader also asks for the 8 IDs on each side. If only lower ones exist, the ID may be new, and its partition waits for 10 minutes.

**Test.** `SchemaRegistryTest.waitsLongerForTheIdAfterTheLastOneOfALaggingRegistry` and `asksTheOtherUrlsForASchemaThatOneLacks`.

**Cost.** A stray message with such an ID holds results for 10 minutes. An unknown ID takes up to 18 requests to each URL instead of one.

**Found afterwards.** A tester showed that status 403 for an adjacent ID counted as an outage, and paused the partition for good. Such an ID now counts as existing, and no failure for an
adjacent ID restarts the timeout (`takesAForbiddenAdjacentIdToExist`).

**Limit.** A lag above 10 minutes, or of more than 8 schemas for 10 s, still rejects messages. Without any timeout, one stray message would stop a job for good.
