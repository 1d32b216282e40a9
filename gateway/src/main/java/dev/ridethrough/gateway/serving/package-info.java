/**
 * The index of result versions, and the reads and streams on it.
 *
 * <ul>
 *   <li>In a live job, a window that has records and no result 13 s after its end is published as
 *       unavailable, even if every worker is dead. A window that closed late gets 2 s from its
 *       close, but at most 14.5 s from its end. If it closed even later, the 13 s count from its
 *       close.
 *   <li>This includes a window that a producer, a Kafka partition or a slow gateway still holds
 *       open, and the windows that a source with a backlog has not reached yet. Such a window stays
 *       open. Its version has {@code "open": true} and a {@code reason} that names the holder, and
 *       its deadline is that of a window that closed at the end of {@code watermark_delay}.
 *   <li>{@code closed_at} is when the window closed. With {@code "open": true}, it is the time of
 *       publication, and the close follows it. If that window stays empty, its exact version has
 *       its own time of publication.
 * </ul>
 *
 * <p>While the gateway skips groups for a page or the latest result, it sends a space between JSON
 * tokens about once a second. While a key filter skips the groups of a large version, the gateway
 * sends spaces between the event's JSON tokens.
 */
package dev.ridethrough.gateway.serving;
