# Records that `ingest` reported as invalid were counted

**Found by** independent testers of the clients and of the formats. A record before an update's boundary had a bad value in the added column.
The command listed it as invalid and the result counted it, so its correction counted twice.

**Cause.** The command planned the job file by itself, without the boundary. It posted its invalid records for the rejected list, and ignored the reply that accepted them.

**Fix.** The gateway gives the command its own plan (`InputPlans`), and the command reads through the gateway's `AddedColumnReader`. It fails if a gateway accepts such a record nevertheless.

**Cost.** `ingest` needs gateways of this release. **Test.** `RepeatedLoadTest.acceptsBadValueOfAddedColumnBeforeItsBoundary`.
