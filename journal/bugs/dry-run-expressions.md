# `ingest --dry-run` passed records that the load rejects

**Found by** independent testers of the clients and of the formats, with a record on which a query divides by zero.

**Cause.** The command only parsed. **Fix.** A dry run also evaluates the derived columns of the gateway's plan (`RecordValidator`).
A load still leaves that to the gateway, so that an added query changes no batch.

**Test.** `CommandLineIT.reportsFailingExpressionInDryRun`.
