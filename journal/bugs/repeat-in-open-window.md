# A repeat was `late` while a window of its batch was still open

**Found by** a model that tested ingest. A job had a running daily total with a step of 1 minute. A batch that was repeated after 11 minutes got 422 with unconfirmed records, instead of its first 200.

**Cause.** A response was kept until its panes were final, which is when the first of their windows is.

**Fix.** It is kept until their last window is final, while the job has fewer than 250,000 responses.

**Why a limit.** A snapshot includes every response that will outlast its 10 minutes. By calculation, not measurement: 4,000 batches/s with 5-minute windows would add 1.2 million responses to each snapshot, and a daily window would reach the limit of 320 MiB within half an hour.
No result depends on these responses, and the repeat is told that its records may have been counted.

**Tests.** `ExpiredResponseTest`; `ResponseTableTest` expects the failure beyond the limit.
