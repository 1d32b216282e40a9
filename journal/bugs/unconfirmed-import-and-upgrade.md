# An import or upgrade assumed that it had everything

**Found by** reading the limits that the journal had accepted.

**Symptom.** `log import` took an old gateway that did not answer for a stopped one, so what it acknowledged later was not in the new log.
The only broker of 0.1.0, with neither partitions nor `synced-ranges`, became a ready cluster without jobs.

**Cause.** Both took the absence of evidence for consent.

**Fix.** A gateway counts as stopped only if its machine refuses the connection, or if the operator names it in `--stopped-gateways`. Such a broker refuses to start until `log/` is restored or moved.

**Limit.** A loopback address is probed on the importing machine, so the manual says to run the import where those gateways ran.

**Tests.** `LogImportTest`, `MigrationStartTest.refusesTheOnlyBrokerIfItsLogHasNoPartition`.
