# An update on a lagging gateway ended a query before a published window

**Found by** a review of the known issues.

**Symptom.** Clocks that were ahead had made open windows `unavailable`. A gateway that had not read those results removed their query, and the windows never finished.

**Cause.** The update took the query's last published window from its gateway's index, without a barrier.

**Fix.** An update that removes a query first passes a barrier on the results topic.

**Test.** `JobUpdateTest.keepsWindowOfRemovedQueryThatItsGatewayHasNotRead`.

**Cost.** One more barrier for such an update.
