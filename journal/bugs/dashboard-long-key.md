# The dashboard showed no history for a long key

Found by an independent tester of the clients and connectors.

**Symptom.** Selecting a group with a key of 700 Cyrillic letters left the chart without history, and the table `stale`.

**Cause.** The key filter exceeded the gateway's limit for a request line, so each load got 414.

**Fix.** The dashboard omits the longest values from the filter, and selects the group itself.

**Test.** `DashboardIT.showsTheHistoryOfAKeyThatExceedsTheUrlLimit`. **Cost.** Such a history loads more groups.
