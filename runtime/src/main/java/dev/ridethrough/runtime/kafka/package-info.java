/**
 * The Kafka source, which the gateways read without a consumer group.
 *
 * <ul>
 *   <li>In a large backlog, a partition that is far ahead waits for the others.
 *   <li>The gateways divide the partitions, and take over those of a silent gateway within about
 *       200 ms. The ledger has the offsets, not a consumer group.
 * </ul>
 *
 * <h2>Watermarks</h2>
 *
 * <p>Each partition's watermark is the event time that its messages have reached, less {@code
 * watermark_delay}. The lowest one holds the job's windows, so partitions may be arbitrarily far
 * apart. No window closes over an unread backlog, in whatever order its times are: a long one is
 * first scanned for them, and so is read twice. If an old unread message holds windows until the
 * log is full, raise {@code source.max_log_size}, or give it up with {@code POST /watermark}. An
 * open transaction or an unreachable topic holds windows for any length of time.
 *
 * <p>A partition stops holding while it is <em>idle</em>: it has no unread message, and has had no
 * valid message for
 *
 * <ul>
 *   <li>{@code idle_timeout} (10 min): a <em>busy</em> partition, which had about a message a
 *       second, or a burst of 20.
 *   <li>1 s: any other partition of a live job, unless its last message arrived more than 1 s
 *       beyond {@code watermark_delay} after its event time.
 *   <li>{@code source.producer_timeout} (10 s): the rest, and any partition after an outage of over
 *       half of {@code allowed_lateness}.
 * </ul>
 *
 * <p>An idle partition follows the event time of the whole topic. While the whole topic is silent,
 * windows stay open for {@code idle_timeout}, and then close by the clock. So a producer can pause
 * for that long and send its backlog in order. No timeout exceeds {@code idle_timeout}.
 *
 * <p>A backfill's last windows stay open, so that it can resume after any pause. Set {@code end} to
 * finish them. {@code POST /v1/jobs/{job}/watermark} and an explicit {@code idle_timeout} close
 * them too, but they are final only once the watermark has passed them by {@code allowed_lateness}.
 */
package dev.ridethrough.runtime.kafka;
