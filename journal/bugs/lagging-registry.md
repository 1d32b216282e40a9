# A schema registry that lagged for 10 s made the source reject valid messages

**Found by** a review of the limits in [an earlier entry](../registry-formats.md).

**Cause.** A lagging registry and one that never had the ID give the same answer. The reader believed the first URL that answered, waited 10 s, and after one unknown ID did not wait at all for a minute.

**Fix.** It asks every URL. A registry assigns ascending IDs, so the reader also asks for the 8 IDs on each side. If only lower ones exist, the ID may be new, and its partition waits for 10 minutes.

**Test.** `SchemaRegistryTest.waitsLongerForTheIdAfterTheLastOneOfALaggingRegistry` and `asksTheOtherUrlsForASchemaThatOneLacks`.

**Cost.** A stray message with such an ID holds results for 10 minutes. An unknown ID takes up to 18 requests to each URL instead of one.

**Found afterwards.** A tester showed that status 403 for an adjacent ID counted as an outage, and paused the partition for good. Such an ID now counts as existing, and no failure for an
adjacent ID restarts the timeout (`takesAForbiddenAdjacentIdToExist`).

**Second fix.** A lag above 10 minutes, or of more than 8 schemas, still rejected messages. An ID up to 64 above the registry's last one now has no timeout, and `source_error` names the partition and
offset (`rejectsNoMessageWhileTheRegistryLagsByTenMinutes`, `rejectsNoMessageWhileTheRegistryLagsByNineSchemas`). A stray message with such an ID holds results until the registry has that ID or one of
the next 8, or the message is deleted. An unknown ID takes up to 74 requests, three times, and then once a minute.

**Two regressions.** An independent tester of the Kafka source showed both. Commit 37541fa continued within 11 s.

- One stray message, the number 500,000,000 as 8 bytes, has the ID 29 and stalled the job without a timeout. The 10 minutes are restored (`rejectsANewIdAfterItsTimeout`).
  `rejectsNoMessageWhileTheRegistryLagsByTenMinutes` is expected to fail again, and so is `rejectsAStrayIdAboveTheLastOneAfterTenSeconds`.
- With two stray IDs a second and 20 ms for a request, the probes took longer than the messages took to arrive. For a minute after an unknown ID,
  one over 10,000 above every cached ID is not probed (`probesNoAdjacentIdsForFurtherStrayIds`).

**Failed attempt.** With 16 concurrent probes, distant stray IDs counted as new. The likely cause is that one failed probe marks an ID as new until its timeout.
With serial probes and 100 ms for a request, a stray ID holds results for 18 s.

**One failed probe.** A test confirmed that cause: one status 503 for a lower ID gave a distant stray ID the 10 minutes, because the lower IDs were never probed again. They are now probed
until one is found or all are absent (`repeatsAFailedProbeOfTheIdsBelowAStrayId`).

**Limit.** A lag of 10 minutes, or of more than 64 schemas for 10 s still rejects messages. Such a registry answers exactly as for a stray ID, whose messages the manual promises to reject.
