# Two equal bodies were both acknowledged, and counted once

**Found by** a model that checked the proofs. A body without a sequence that is accepted in part is [identified by its hash](retried-422.md). A second, separate batch with the same bytes got the same 422, which acknowledged records that were never counted.

**Fix.** Only the attempt whose commit the ledger applied first gets the 422. Any other gets 409, which means that nothing was stored, and names the remedy. So concurrent requests on two gateways are covered.
A repeat is refused at its admission, unless the first attempt failed before its rejections were listed and counted; it then does that first.

A 409 no longer restarts the producer's timeout, or an agent that retries every error would hold windows for ever. `sendAnonymousBatch` never retries a 422, so it now sends `rejection_status=200`.

**Cost.** A sender that has lost the first response finds the rejections only in `/rejected`.

**Tests.** `PartialAcceptanceTest`, `ProducerRequestsIT`. The simulation's anonymous producers report a second acknowledgement as a violation.
