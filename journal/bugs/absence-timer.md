# Each election restarted the 2-minute absence timer

**Found by** the independent tester of the brokers' storage. After 170 s with one election, the dead broker still had its vote, and a reboot of
another stopped the log.

**Cause.** Only the leader measured the silence, from the start of its term.

**Fix.** Every broker measures it and reports it, so it also survives the leader's restart. Time without a leader does not count, or the last broker
to return from an outage would be replaced at once.

**Test.** `VoterChangeTest.electionDoesNotRestartTheAbsenceTimer`.
