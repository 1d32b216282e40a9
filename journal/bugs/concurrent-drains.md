# Two concurrent drains took the last brokers of a rack

**Found by** the independent tester of the operator's tools. Both got 204, and two voters then shared a rack.

**Cause.** The gateway checked the racks on its own copy of the metadata.

**Fix.** The replicated state checks them, in the new command `DrainBroker`. Changing the old command would have changed the outcome of stored
entries.

**Test.** `VoterChangeTest.refusesOneOfTwoConcurrentDrainsOfARack`.

**What failed.** A tester drained a broker midway through a rolling upgrade, and both old voters halted at the unknown command. A guard that refused such a drain worked.
It was removed once [the upgrade needed a full stop](rolling-upgrade-refused.md).
