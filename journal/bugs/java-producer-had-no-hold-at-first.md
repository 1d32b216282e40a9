# A new Java producer held no window until its first request was answered

**Found by** two models, which tested the clients and the core. Four backfill producers that declared their watermarks in the documented order lost up to 180 of 240 records, because their timers sent them in another.
A producer that started while the brokers were paused for 4 s lost its first 2 s of records.

**Fix.** `createProducer` registers the producer without a watermark, and waits for the answer. It then holds windows until its first records or watermark.
Blocking in the first `advanceWatermark` was built first. It fixed only the first case. Blocking in the first `sendRecord` would be too late for that record, whose time is already set.

**A regression of the first version**, found by a model that attacked this fix: a registration held every open window, including those that only an earlier registration kept open. Three threads of short-lived producers passed that hold on, and no window closed.
A bare registration now holds from the watermark that the job would have without any hold. It covers every open window only while its first batch is in flight, as before.

**Cost.** Two requests before `createProducer` returns, and it fails if the job does not exist. A producer that sends nothing delays results once, by `producer_timeout`.

**Tests.** `JobIdentityTest`, `ProducerProgressTest`.
