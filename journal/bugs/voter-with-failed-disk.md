# A voter whose disk had failed kept its vote

**Found by** a model that tested the replicated log. The process kept running, so no spare broker replaced it, and the next fault stopped the log.

**Cause.** Only silence counted as a loss.

**Fix.** A voter reports for how long its journal has failed. After 2 minutes it counts as lost, if a successor exists. Without one it keeps its vote, which counts again as soon as its disk works.
A broker without a vote writes no journal, so it would have looked healthy and been chosen again. It now repeats a write until one succeeds, and is not ready before.

**Test.** `VoterChangeTest.spareBrokerReplacesAVoterWhoseDiskHasFailed`, for a leader and a follower among three and five voters.
