# An expired certificate was not reported

**Found by** an independent tester of the operator's tools, in one run.

**Symptom.** Nodes with an expired certificate start, and `cluster status` says `ready`, but clients fail. No node logs the expiry.

**Cause.** `Credentials` does not check the validity of its own certificate.

**Fix.** `/readyz` fails after the expiry, a metric has its time, and each node logs it every hour from 30 days before.

**Rejected.** A refusal to start would also stop a node whose clock is wrong, and would not cover an expiry while it runs.

**Test.** `CredentialsTest.reportsAnExpiredCertificate` was an expected failure that required the refusal. It now requires the failed readiness check.
