/**
 * Whole clusters on a simulated network, clock and disk, under seeded faults.
 *
 * <h2>What a seed draws</h2>
 *
 * <ul>
 *   <li>Cluster: 1 to 3 gateways; mostly 1 to 6 workers in 1 to 4 racks; up to 79 workers in one
 *       seed of 200, and 1,000 in one of 20,000.
 *   <li>Jobs: every aggregate and window function, rankings, nested aggregates, joins and unions;
 *       every backup mode; throttled replay; merge trees of several levels; short retention;
 *       allowed lateness in every third seed; a second job that is deleted and submitted again; in
 *       a third of the jobs, up to 10 updates of every kind, some of them concurrent.
 *   <li>Input: live, backfill or an unsorted bulk load; skewed, drifting and string keys; signed,
 *       huge and NULL values; late, future and invalid rows.
 *   <li>Clients: named and anonymous producers that retry, lose replies and restart; a poller and a
 *       resuming subscriber for each query.
 *   <li>Process faults: kill, power loss, pause, a zombie beside its replacement, drain, join, a
 *       shortage of worker memory; for one node, two, a rack or all.
 *   <li>A slow rack: from seed 2,000 on, one seed in 37 has about 30 workers, of which one rack
 *       loses two thirds of its time.
 *   <li>Network faults: one-way and two-way partitions; a broken link between two workers; lost,
 *       repeated, reordered and delayed messages.
 *   <li>Backups: in two of 11 seeds, they omit light members whatever the risk, and are
 *       self-contained while the standby lacks a few keys.
 *   <li>Checkpoints: in half of the seeds, every few seconds or at every close.
 *   <li>Log faults: outages; a full disk; appends that fail, take effect later or are stored again
 *       long afterwards; stale reads from a deposed leader; a node cut off from appends, reads,
 *       only its input, or only the results topic; stalled replay.
 *   <li>Replica faults: one of three replicas permanently skips, repeats, reorders, corrupts or
 *       truncates input records and checkpoints; failed appends that only some replicas store.
 *       Every record keeps one intact copy.
 *   <li>Clock faults: a node's clock off by up to a day, the log's by up to two minutes.
 * </ul>
 *
 * <h2>What it checks</h2>
 *
 * <p>Clients check each reply when it arrives. Any exception in the product is a violation too.
 *
 * <ul>
 *   <li>P1: An acknowledged row is in its pane's manifest, and a rejected one never is. All
 *       manifests and commit notices of a pane agree. A retry gets the same answer.
 *   <li>P2: Every version matches an oracle that shares no code with the engine: exact values,
 *       groups and ranks, or bounds that hold the true value and meet the budget.
 *   <li>P3: One version has one content, statuses only improve, and no request returns a version
 *       older than one that any client had seen.
 *   <li>Revisions: Each revision counts exactly the rows before one position, which only grows, and
 *       the final one counts all. A late row is revised in without a further close.
 *   <li>P4: A usable result comes within 1.5 s of the close while workers join or drain, or when
 *       one rack of workers fails and replay is not throttled. It comes within 15 s while one link
 *       between workers, to the input or to the results topic stays broken. Some version comes
 *       within 15 s whichever workers fail.
 *   <li>Updates: A query has exactly the windows and budgets that the replies state. A confirmed
 *       update applies once, and a refused one never.
 *   <li>Progress: Within 5 minutes of the last fault every window is exact, every node is a member
 *       and every recovery has ended. One seed in five also waits for an even placement and a
 *       trimmed log.
 * </ul>
 *
 * <p>{@code LostInputTest} covers records that every replica loses: a deleted prefix, a truncated
 * tail, a block and a manifest. The ledger, control and results topics lose no durable record in
 * the simulation.
 *
 * <p>Work takes no simulated time, so the P4 checks test timers and round trips, not speed. HTTP,
 * parsing, Kafka sources and sinks, and the Kafka client are outside the simulation; the history
 * checker covers real processes.
 *
 * <h2>The brokers</h2>
 *
 * <p>A seed runs one to five production brokers on simulated disks. Only every fourth uses a model
 * of the log instead, which has the log and replica faults above. Any broker is killed, paused, cut
 * off or drained, loses power, or gets a slow or full disk or a wrong clock. One also gets I/O
 * errors, flipped bits, lost writes, and an empty or old disk. The limit of 1.5 s then covers any
 * faults of one broker, and a rack of workers with its broker. In the end every broker must hold
 * all its copies. Every seventh seed has up to seven brokers in five racks, at a fault tolerance of
 * 1 or 2, which a fault may raise. A third of those lose two racks, with a limit of 15 s.
 */
package dev.ridethrough.simulation;
