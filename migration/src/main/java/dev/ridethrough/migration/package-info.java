/**
 * The import of a log from Kafka or from release 0.1.0. docs/upgrade.md has the steps.
 *
 * <h2>Faults during an upgrade from 0.1.0</h2>
 *
 * <ul>
 *   <li>A broker in {@code --bootstrap-servers} is not running: The others wait, and no node is
 *       ready. Their logs name the brokers that have joined.
 *   <li>{@code --bootstrap-servers} omits a broker of 0.1.0: That broker, or the first, exits
 *       before anything is copied. List them all. If the omitted one holds no replica, delete
 *       {@code log/history.json} as the error says.
 *   <li>A broker crashes or loses power: Start it again. No old record is deleted before the whole
 *       copy is committed.
 *   <li>One broker's disk is lost, old or corrupt: Its records are taken from the others, also if
 *       that happens during the copy.
 *   <li>A log of 0.1.0 was copied over an upgraded directory: That broker refuses to start, and
 *       says what to delete.
 *   <li>After a rollback, one broker still has its upgraded disk: The others wait, delete nothing,
 *       and name it in their logs. Restore or empty its directory.
 *   <li>After the upgrade, one broker starts on a disk of 0.1.0: It catches up, and moves the old
 *       log to {@code log-not-copied-*&#47;}, which you may delete.
 *   <li>A partition is missing, its end is corrupt or missing, or a segment is unreadable, on its
 *       only replica or on two: The first broker exits, and names the files and positions. Restore
 *       the files, or accept the loss: truncate them at any named position, and delete those
 *       brokers' {@code log/synced-ranges}. In both cases, restart those brokers. A batch that a
 *       crash has cut short is dropped.
 *   <li>The only broker has no partition at all: It refuses to start. Restore them, or move {@code
 *       log/} elsewhere to start without jobs.
 *   <li>A broker has been down since before a job was cancelled, and its replica of that job is
 *       corrupt or truncated: That job's topics are not copied.
 *   <li>Two disks are lost, or a record is corrupt on all: The first broker exits and names the
 *       cause. If the record is input, the upgrade goes on, and the job's open windows are {@code
 *       unavailable}.
 * </ul>
 */
package dev.ridethrough.migration;
