# `ingest` declared a record's wrong time as its watermark

**Found by** a model that tested the clients. With `source.mode: backfill`, one record with a wrong year closed all windows up to that year, and the next file's 1,440 records were `late`.

**Cause.** In that mode nothing else closes windows, so `ingest` declared the time of each batch's last record. Its sort puts wrong later times last.

| option | verdict |
| --- | --- |
| Declare nothing | A load that exceeds `max_log_size` would stop. |
| Stop at a gap of a fixed length | Nights and weekends are gaps too, so no threshold fits all data. |
| **Leave out the latest records** | Chosen: future ones, and a tenth of the others, up to a million. `watermark_delay` is subtracted too. |

Batches after that limit have no `Producer-Watermark`, so their event times count as progress if the job is live.

**Cost.** The windows of that tenth close with the next load, or with `--close-windows`. More wrong records needed [a further fix](ingest-declared-many-wrong-times.md).

**Tests.** `RepeatedLoadTest`.
