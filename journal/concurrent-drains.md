# Two concurrent drains took the last brokers of a rack

**Found by** the independent tester of the operator's tools. Both got 204, and two voters then shared a rack.

**Cause.** The gateway checked the racks on its own copy of the metadata.

**Fix.** The replicated state checks them, in the new command `DrainBroker`. Changing the old command would have changed the outcome of stored
entries.

**Test.** `VoterChangeTest.refusesOneOfTwoConcurrentDrainsOfARack`.

**Cost.** A broker of the previous release does not know the command, so a rolling upgrade must end before a drain.
