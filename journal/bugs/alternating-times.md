# Small batches that alternated between old and current times kept a job in backfill (open)

**Found by:** a review of [the rule for jumps](records-stamped-on-arrival.md).

**How it showed:** two meters sent in turn, one with a clock two hours slow. With one to three records in a batch, the job never turned live.

**Cause:** a lone current record needs the previous batch to agree, and the next old batch discarded the jump of two or three. A current record beside an old one was an outlier.

**Failed attempt:** `LiveStreamDetector` counted the current time once at least a third of the batches had had it for 30 s. An old batch restarted that time if it had four records or had gained 5 s on the clock.
The meters' job then turned live after 31 s. An independent tester showed that a sorted backfill did too, which then lost half of its records as `late`.
That was reproduced on real processes with small batches that advance slower than the clock, between records with the current time: 112 of 200 batches were rejected. The detector was reverted.

**Why it stays:** such a backfill sends the same requests as a slow clock beside a correct one. An open window loses nothing, and a wrong close rejects the rest of the backfill. `Producer-Watermark` decides it.

**Tests:** `AlternatingTimesTest` has four expected failures. Its `acceptsSortedBackfillThatIsSlowerThanTheClock` failed with the detector.
