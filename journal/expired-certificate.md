# An expired certificate is not reported (open)

**Found by** an independent tester of the operator's tools, in one run.

**Symptom.** Nodes with an expired certificate start, and `cluster status` says `ready`, but clients fail. No node logs the expiry.

**Cause.** `Credentials` does not check the validity of its own certificate.

**No fix was tried.** A refusal to start would also stop a node whose clock is wrong, and would not cover an expiry while it runs.

**Test.** `CredentialsTest.reportsAnExpiredCertificate` is expected to fail.
