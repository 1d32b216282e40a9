# A reset of one partition accepted the truncation of another

**Found by** a model that tested the Kafka connectors, in the code. `job reset-source --offset 0=N` ended the pause of every partition, and replaced `last_gap`, although `source_error` names only one.

**Fix.** Such a request gets 409 until it lists every truncated partition.

**Test.** `SourceSessionTest.refusesAResetThatWouldEndTheTruncationOfAnUnlistedPartition`.
