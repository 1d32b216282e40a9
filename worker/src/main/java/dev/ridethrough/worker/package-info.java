/**
 * A worker's event loop, with its live work, hedges and replay.
 *
 * <p>From 200 workers on, probes and heartbeats are half as frequent among workers, the 110 ms of
 * silence become 150, and a merger gets twice as long.
 *
 * <h2>Hedging</h2>
 *
 * <p>After the loss of one rack, a live job's results do not wait for an eviction. A standby probes
 * its primaries every 40 ms around each close, and every 400 ms otherwise. When one stops, the
 * standby restores its partitions and runs them as duplicates; mergers take the first partial.
 *
 * <p>A standby hedges a primary that does one of these, if its own event loop is less busy than
 * stated:
 *
 * <ul>
 *   <li>Leaves a probe unanswered for 110 ms, from 0.5 s before a window's end until its result:
 *       90%. A loaded standby, whose takeover would last longer, starts up to 2.5 s before the end.
 *   <li>Answers, but has not sealed a pane after 250 ms and twice the standby's own time for it:
 *       60%, and is itself on time. A primary that is taking over partitions gets 1 s instead of
 *       250 ms, and the reserve hedges as well after 2 s, unless the close was over 3 s late.
 * </ul>
 *
 * <p>A primary that has twice in a row answered after 50 to 250 ms gets twice that silence, for 35
 * s. See {@code SlowPrimaryPolicy} for the duplicates of a slow primary.
 *
 * <p>After 400 ms of silence or a closed connection, a standby hedges however busy it is. If the
 * standby is silent too, the reserve hedges. A primary that is taking over partitions gets 400 ms
 * at all times. A hedge ends when the primary has caught up, or becomes the primary at its
 * eviction; if another worker does, it runs until that one is ready. A standby may make three
 * needless hedges, and then one every 4 s; beyond that, or if it is 1 s late itself, it waits for
 * 1.2 s of silence. A worker with 30 or more jobs hedges only after 400 ms of silence. A needless
 * hedge can publish an approximate result just before the exact one.
 *
 * <h2>Mergers</h2>
 *
 * <p>Each merger, the root included, has two alternates in other racks. Its inputs probe it from
 * 400 ms before a close, and keep their partials until the exact result is durable.
 *
 * <p>A partition closes a pane early once no row has come for 20 ms, then 60 and 130 ms, but not
 * before the time at which the rows of recent panes ended. It sends these partials, and those that
 * the seal has changed, to the merger and its first alternate, and to the second while the merger
 * is silent. An alternate root publishes if the root has not started within 15 ms, or finished
 * within 50.
 *
 * <p>If the window is unfinished 700 ms after the seal, the inputs send their partials again, with
 * acknowledgements and retries. Windows without an early close are sent so at once, as are those
 * that close over 3 s late. A live job's current partials then go to the first alternate that
 * answers, if the merger does one of these, for at most the stated number of closes in a row:
 *
 * <ul>
 *   <li>Closes its connection, or is silent for 1 s: any number.
 *   <li>Leaves a probe unanswered for 110 ms: 10.
 *   <li>Has not acknowledged a partial in 250 ms, or its window has not finished in 1 s: 3.
 * </ul>
 *
 * <p>Each close that needs no hedge earns one back, so an overloaded cluster stops hedging. A job
 * with 200 or more partitions does not hedge while two thirds of them are starting, as after an
 * outage, and its mergers are hedged only 15 s later. Its replay waits up to 20 s for the first
 * live result, unless a window that ends within 15 s has no result without it.
 *
 * <h2>Broken links</h2>
 *
 * <ul>
 *   <li>Two workers cannot reach each other, but both reach their watchers: Retries of partials go
 *       through one of the merger's watchers. A window without an early close waits about 0.4 s
 *       more.
 *   <li>Two racks cannot reach each other, but both reach the third: Every node still reaches two
 *       brokers, which is enough. Partials go through the third rack.
 *   <li>A worker reads the control topic, but not its input: It is evicted about 5 s after a close
 *       whose seal it lacks.
 *   <li>The root reads its input, but cannot append results: After 1 s without a successful append,
 *       one of its watchers appends for it until the link heals. Each watcher that it tries in vain
 *       adds 1 s. Nobody is evicted.
 * </ul>
 *
 * <h2>Replay</h2>
 *
 * <p>The backlog is derived from the windows that have no exact result, so no crash can forget it.
 * A worker replays first the panes without which a current window has no result, and then the
 * oldest.
 *
 * <ul>
 *   <li>Replay runs when live input has nothing to do. On a saturated worker it gets a tenth of the
 *       time, and half when a window that needs it is due, or after a minute. {@code
 *       replay.max_records_per_second} limits it further, for up to 3.5 minutes from the start of
 *       the recovery, without the time in which all workers were down (a worker that starts later
 *       may count it). No takeover or restart resets that time. The open panes after the last
 *       checkpoint are live work, and have no limit. In a backfill partition without a backup,
 *       those are the panes after the last finished window.
 *   <li>After a takeover, repairs wait up to 5 s for the open pane to be read.
 *   <li>In a live job it pauses from 1 s before each close to 1 s after it (at most a fifth of a
 *       pane). If the closing window is approximate, it pauses from 400 ms before to 200 ms after,
 *       and not at all if that has no result yet. While a close is overdue, repairs and revisions
 *       run for only a fifth of each pane, or 2 s in every 10 s of a longer one.
 *   <li>It uses its own connections to the log, and at most three log partitions at a time.
 *   <li>A lost worker's partitions have their standbys on many workers, so its replay is spread
 *       over them.
 *   <li>A worker fetches whole log partitions, which can limit its replay. With more {@code
 *       source.log_partitions}, it fetches less of other workers' input.
 *   <li>In a live job, a partition that is more than 30 s behind skips to the newest pane and
 *       leaves the gap to replay. While closes are over 3 s late in log time, as when ingest
 *       catches up, it must have been so for 30 s.
 * </ul>
 */
package dev.ridethrough.worker;
