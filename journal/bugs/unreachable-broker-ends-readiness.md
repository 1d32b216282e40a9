# An unreachable broker ended the others' readiness

**Found by** a model that tested the replicated log. Connections to one broker were dropped, and both healthy ones answered 503.

**Cause.** Its store learned of no trim, and kept listing entries that the others had deleted.

**Fix.** A store without contact to a leader sends no inventories.

**Test.** `StoreReadinessTest.staysCaughtUpBesideAStoreThatLearnsOfNoTrim`.
