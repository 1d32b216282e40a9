/**
 * A checked run: the load, its clients and their history.
 *
 * <h2>The clients</h2>
 *
 * <ul>
 *   <li>Producers: Named, with watermarks and up to 16 requests in flight. Each uses the Java
 *       client, retries until it has an answer, and repeats one acknowledged batch in 200. In fault
 *       runs, one does not hedge.
 *   <li>An anonymous producer: In fault runs. It holds no window open, sends each batch once, to
 *       any gateway, and is delayed so that it races with the close.
 *   <li>Subscribers: For each query, one per gateway, and one that moves to the next gateway every
 *       few seconds with {@code Last-Event-ID}.
 *   <li>Pollers: One per gateway, reading ranges and {@code latest}. At the end each reads every
 *       window.
 * </ul>
 *
 * <p>A delay runs from the window's end to the first receipt by any client.
 */
package dev.ridethrough.verification.run;
