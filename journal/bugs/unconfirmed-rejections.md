# Records that may have been counted were listed and counted as plain rejections

**Found by** the review of [an earlier fix](source-future-listed-and-counted.md), and by two models that tested ingest and the clients. No result was wrong.

| case | fix |
| --- | --- |
| `/rejected` showed a Kafka source's failed attempts from before labels existed, or from before the latest 4,096 series. | An entry of a source is `unconfirmed` unless the ledger still has its label. |
| A repeat after its response had expired listed its late records like any others. | They are `unconfirmed` too. Their stored message identifies them, so no format changed. |
| An anonymous attempt listed its `future` records and failed, and its retry accepted them. | All HTTP batches with such records list after their commit, as those with a sequence did. |
| `/late-records` said that a complete window omitted the 10 records of such a repeat. | Unconfirmed records count in no window. |
| The repeat of a wholly invalid batch doubled the confirmed total. | It is unconfirmed if its producer's removed responses have its sequence. |

**Open.** Invalid records are listed before the commit, because a repeat may have to rebuild its response from them. If that attempt fails, and an update makes the record valid before the retry, it is listed and counted.

**Tests.** `SourceRejectionsTest`, `ExpiredResponseTest`, `RejectionCountTest`.
