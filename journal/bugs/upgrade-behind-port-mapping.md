# The upgrade never finished behind a port mapping

Found by an independent tester of the operator's tools.

**Symptom.** When the first broker's `--advertise` port differed from its `--listen` port, no broker became ready.

**Cause.** The copier announced the port that it had bound, while the brokers admit only the one that follows from the advertised address.

**Fix.** It announces the advertised port plus 3, which 0.1.0 used for its controller.

**Test.** `MigrationStartTest.copierAdvertisesTheMappedPort`.
