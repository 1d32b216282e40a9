# A voter whose disk had failed kept its vote

**Found by** a model that tested the replicated log. The process kept running, so no spare broker replaced it, and the next fault stopped the log.

**Cause.** Only silence counted as a loss.

**Fix.** A voter reports for how long its journal has failed. It is then suspected like a silent broker, and after 2 minutes absent, if a successor exists. Without one it keeps its vote, which counts again as soon as its disk works.
A broker without a vote writes no journal, so it would have looked healthy and been chosen again. It now repeats a write until one succeeds, and is not ready before.

**What failed.** The first version moved only the vote. A model that tested it killed a second broker, and ingest got 503, since the input's replicas had stayed on the failed disk.
The broker could also look healthy between its new journal's creation and its first write, which moved the replicas back.

**Test.** `VoterChangeTest.spareBrokerReplacesAVoterWhoseDiskHasFailed`, for a leader and a follower among three and five voters.
