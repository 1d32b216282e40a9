/**
 * The cluster state, which every node derives from the control topic.
 *
 * <p>The topic is snapshotted and trimmed every 2,048 records, or 8 for each worker if that is
 * more. A node that is behind the trim point loads the snapshot.
 *
 * <h2>Failure detection</h2>
 *
 * <p>Each node has three watchers, in other racks where there are any. A watcher sends a request
 * every 400 ms, and the node's event loop answers it. No node watches more than 16 others, whatever
 * the size of the cluster.
 *
 * <p>A watcher reports a node that does one of these, after the stated time:
 *
 * <ul>
 *   <li>Closes or refuses its connection: no delay.
 *   <li>Does not answer: 4 s for a worker, 2 s for a gateway.
 *   <li>Answers, but does not advance in the control topic or its input: 5 s, not counting the time
 *       in which the brokers serve those to no node.
 * </ul>
 *
 * <p>Two reports evict the node. They must come from two racks if two other racks watch it. A
 * single report evicts it if no watcher has refuted it within 600 ms. A watcher does not count its
 * own pauses, and logs the reason for each report. The first response may take 8 s from a node that
 * has just joined. A node whose event loop stalls for over 2 s twice within 15 s gets twice that
 * stall as its timeout, at most 60 s, until it has run for 15 s without one.
 *
 * <p>From 200 workers on, a gateway reports no worker while all those that it watches are silent,
 * and for 15 s afterwards, unless that worker has only gateways as watchers.
 *
 * <p>A worker that is evicted although it is alive keeps computing its partitions until their new
 * primaries are ready. An evicted process joins again by itself as soon as it reaches a watcher. If
 * two processes use one {@code --id}, the one that joined last is the member, and the other waits
 * until that one is gone.
 *
 * <p>{@code worker --min-failure-timeout 10m} sets a lower limit on that worker's timeout, so that
 * it keeps its partitions while it is suspended. Above 60 s, a closed connection does not count
 * either. For {@code cluster start}, use {@code
 * --worker-java-options=-Dridethrough.min-failure-timeout=10m}.
 *
 * <h2>Placement</h2>
 *
 * <p>A partition has a <em>primary</em>, a <em>standby</em> that holds its backups, a
 * <em>reserve</em> in a third rack, and during a planned move a <em>successor</em>.
 *
 * <ul>
 *   <li>Primaries are balanced to within one partition for each job. A worker fetches a whole log
 *       partition to use any part of it, so it gets consecutive partitions.
 *   <li>A standby is in another rack, or on another worker if there is one rack. Each rack's
 *       standbys are spread evenly over the other racks. A worker whose live input would then take
 *       over 80% of its time gets fewer, while others have room. Workers report that load at most
 *       every 10 s, and not during a backfill.
 *   <li>Mergers hold no state, move at once, and are spread over the racks. The root goes to the
 *       worker with the least work. Each has a standby in another rack, which replaces it. Among 48
 *       or more workers, of which at most a quarter merge, the partitions' standbys avoid them.
 * </ul>
 *
 * <p>These events change the placement:
 *
 * <ul>
 *   <li>A worker is evicted or restarts: Its standbys become primaries, and the reserves standbys,
 *       in the same record.
 *   <li>A worker joins or returns: It becomes the successor of its share, replays those partitions
 *       beside their primaries, and takes each over once it is exact and backed up. Moves wait
 *       until no worker has failed for 3 s.
 *   <li>A worker reports that its wake-ups were overdue for 2% of the time more than twice the
 *       median worker's: Its mergers move, and its standbys too, as far as the others have room.
 *   <li>A worker drains: Successors take over its partitions, and then it leaves.
 *   <li>Most workers fail, or workers in four racks within 3 s: Standbys take over, and other
 *       partitions wait until the workers are back or none has returned for 3 s. With under a
 *       quarter of them, the wait is 30 s.
 *   <li>Workers join before a partition is first exact: Unless it was restored from a backup, it
 *       moves at once.
 * </ul>
 *
 * <p>A <em>recovery</em> lasts from an eviction until all affected partitions are live and exact.
 * {@code GET /v1/jobs/{job}} lists the last 64.
 */
package dev.ridethrough.core.control;
