/**
 * The responses to repeated batches.
 *
 * <p>The first attempt that is committed decides which of a batch's records are rejected. A repeat
 * gets that response, also after a job update. A job keeps it:
 *
 * <ul>
 *   <li>for 10 minutes, and while it is among the latest 4,096;
 *   <li>after that, until the windows of the batch's records are final.
 * </ul>
 *
 * <p>A later repeat is treated as a new batch, and counts no record twice. Its {@code late} records
 * have {@code "unconfirmed": true}, because the first attempt may have counted them.
 *
 * <p>A repeat gets 409 in these cases:
 *
 * <ul>
 *   <li>Another {@code Content-Type} or an upgrade parses it differently, and the rejected list
 *       cannot supply the first response. The same holds after 32 updates of queries or columns.:
 *       Rely on the first response.
 *   <li>It is over 10 minutes old, and older responses have filled a quarter of the gateway's
 *       memory pool, or 320 MiB. A new batch of old records under a used sequence looks the same.:
 *       Send a new batch with an unused sequence.
 * </ul>
 *
 * <p>The second case needs {@code allowed_lateness} or a discarded query. A response takes 48
 * bytes, or 144 with rejections. Those of the producer with the most are removed first, oldest
 * first.
 */
package dev.ridethrough.gateway.deduplication;
