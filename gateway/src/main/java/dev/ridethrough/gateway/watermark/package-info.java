/**
 * The policy that proposes a job's watermark. docs/ingest.md has what a producer must know.
 *
 * <h2>Producers</h2>
 *
 * <p>A 400, 413 or 415 leaves a declared watermark as it was.
 *
 * <p>Without {@code Producer-Watermark}, the watermark is the event time reached by the producer's
 * unbroken run of answered sequences, less {@code watermark_delay}. A 400, 413 or 415 for the body
 * counts as an answer. A new batch with sequence 0, or with the run's first sequence, starts a new
 * run. A sequence that never comes holds windows for one {@code producer_timeout} from the first
 * answer after it.
 *
 * <p>A producer's first run starts when sequence 0 is answered, or else about 1 s after its lowest
 * answer. If your first request may take longer to reach a gateway, wait for its answer before you
 * send the second, or send {@code Producer-Watermark}.
 *
 * <p>A producer stops holding windows:
 *
 * <ul>
 *   <li>after {@code DELETE /v1/jobs/{job}/producers/{id}};
 *   <li>while its watermark is behind windows that have closed;
 *   <li>when its watermark, and without {@code Producer-Watermark} also its event time, has stood
 *       still for {@code source.producer_timeout} (10 s, and at least 2 s). Time in which ingest is
 *       unavailable does not count. The timeout starts again when one of the producer's requests is
 *       refused with 429, fails, or takes a second to upload or to be answered; when a gateway in
 *       use fails; while requests wait for a gateway's CPU, or for it to accept their connections;
 *       and after an outage of more than 5 s. A producer that has timed out holds windows again
 *       with its next acknowledged record. In a backfill, a {@code Producer-Watermark} also holds
 *       while its producer stores records that are over a minute behind the clock. So does a
 *       derived watermark, for at most 60 timeouts, unless the job has current records.
 * </ul>
 *
 * <h2>Wrong clocks</h2>
 *
 * <p>The clock is the median of three brokers' clocks. With fewer brokers, it is that of the broker
 * that leads the job's ledger. A close also needs one gateway's clock to agree, so no single
 * machine closes a window early.
 *
 * <p>Event time is <em>reached</em> when two records agree on it, so one record with a wrong clock
 * is stored in its own window, and closes nothing. A jump of more than 1 minute needs several
 * records, or waits 1 s for a contradiction; a backfill's jump to the current time waits 10 s.
 *
 * <p>Wrong times can still close a backfill's windows if two batches agree on them, or if the input
 * pauses after them for that wait. If your data may hold those, set {@code source.mode: backfill}.
 *
 * <p>With a {@code watermark_delay} over 30 s, the job turns live within that delay plus 30 s of
 * the clock.
 */
package dev.ridethrough.gateway.watermark;
