# Small batches that alternated between old and current times kept a job in backfill

**Found by:** a review of [the rule for jumps](records-stamped-on-arrival.md).

**How it showed:** two meters sent in turn, one with a clock two hours slow. With one to three records in a batch, the job never turned live.

**Cause:** a lone current record needs the previous batch to agree, and the next old batch discarded the jump of two or three. A current record beside an old one was an outlier.

**Fix:** `LiveStreamDetector` counts the current time once at least a third of the batches have had it for 30 s. An old batch restarts that time if it has four records or has gained 5 s on the clock,
as a backfill does and a slow clock does not. The job and each producer have their own detector, so another producer's backfill keeps its hold.

**Test:** `AlternatingTimesTest`; nine cases failed without the fix. On real processes, anonymous and named producers turned live after 31 s.

**Cost:** a backfill of one to three records a request, which runs at about real time or slower and has the current time in a third of its batches, now turns live, and its later records are `late`.
A named producer that goes on alternating holds the first live windows for one `producer_timeout`. Ledger snapshots end with four more fields for the job and each producer; those without them are still read.
