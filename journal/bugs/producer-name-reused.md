# A second Java producer's batch was taken for a retry of the first one's

**Found by** an independent tester of the clients. Two producers in turn had one name and sent an equal record. Both were acknowledged, and one was counted.

**Cause.** A batch is identified by producer ID, sequence and body, and every instance starts at sequence 0. The default random ID belonged to
`ProducerOptions`, so reusing that object had the same effect.

**Fix.** The default ID is drawn for each producer. A named producer ends each body with a blank line that encodes 62 random bits.
Two other ways were rejected by reading: a random first sequence would not start a new run in the ledger, and a new header would give one batch two
identities while gateways of two releases run.

**Cost.** 65 bytes for each batch of a named producer. **Test.** `JobIdentityTest.successiveProducersNeverShareBatchIdentity`.
