/**
 * The commands that start and manage a machine's nodes. They choose each node's JVM options.
 *
 * <p>Heaps grow with the live data. Messages from other nodes take about an eighth of a node's heap
 * until they are handled, however many peers send. Beyond that, senders wait, but each kind of
 * message, such as heartbeats, can still be received one at a time.
 *
 * <ul>
 *   <li>Maximum heap of 1 GB or more: A broker uses ZGC. Another node uses transparent huge pages
 *       and a young generation of 128 MB, or 256 MB in a gateway, and holds 400 to 700 MB when
 *       idle. A worker's optimizing compiler runs at nice 10.
 *   <li>A worker with {@code -Xmx256m} or less: It is a small worker.
 *   <li>Fewer cores than nodes: The optimizing compiler takes loops first, and the remaining code
 *       over minutes.
 *   <li>No TLS, and over three nodes per core: Workers run without the optimizing compiler. {@code
 *       -XX:TieredStopAtLevel=4} enables it.
 *   <li>No TLS, and two or more nodes per core on at most four cores: The same for all roles.
 * </ul>
 */
package dev.ridethrough.cli.cluster;
