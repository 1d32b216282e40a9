/**
 * The processes of the three roles.
 *
 * <h2>Gateway memory</h2>
 *
 * <p>70% of a gateway's heap is one pool. Each use may reserve a share of what the other uses
 * leave, so the largest is refused first.
 *
 * <ul>
 *   <li>Request bodies, and parsed records with their blocks: reserves their size. Share: 25% and
 *       45%. Beyond it: 429. One request at a time may exceed 3/4 of the share, and take what is
 *       free. One that needs over 75% of the pool gets 413.
 *   <li>A result stream: reserves 32 KiB, or 96 KiB with TLS. Share: 50%. Beyond it: 429, from
 *       about 10,000 streams for each GiB of heap without TLS.
 *   <li>A stream while it writes: reserves 24 KiB, without waiting. Share: 10%. Beyond it:
 *       Subscribers that block for 0.5 s are disconnected.
 *   <li>Another read of results: reserves 160 KiB. Share: 25%. Beyond it: The same, and 429.
 *   <li>A page of rejected records: reserves 4 MiB. Share: 20%. Beyond it: 429.
 *   <li>Kafka sources: reserves about 300 bytes for each message that is not stored yet. Share:
 *       25%. Beyond it: They read less at a time; {@code source_error} if one message does not fit.
 *   <li>A Kafka sink: reserves 8 MiB. Share: 40%. Beyond it: {@code sink_error}, until there is
 *       room.
 *   <li>A job's result index: reserves 256 bytes a window. Share: 40% for each job, and up to twice
 *       that while a producer holds windows open. Beyond it: 429, for which windows with records
 *       count before their result, in a backfill also those of other jobs, down to a tenth of its
 *       share; for a live job only while all indexes hold over half of the pool. Other jobs'
 *       pending windows count against a live job once its own, apart from the overlap of sliding
 *       windows, exceed 10% of the pool, divided by the number of jobs. The windows within a {@code
 *       watermark_delay} do not count if they fit the job's share, and otherwise share another 10%.
 *       Such backlogs and backfills also pause once all jobs need 75% of the pool. Whatever was
 *       accepted, closed windows are sealed only while the exact results take up to 50% of what
 *       other indexes leave, or 60% in a live job.
 *   <li>Ledgers: reserves about 32 bytes for each deduplicated batch, and 270 for each retained
 *       pane, gateway and log partition. Share: any. Beyond it: The other uses get less.
 *   <li>Two result caches: reserves 12 to 64 MiB each. Share: 12.5% each. Beyond it: Results are
 *       read from the log again.
 * </ul>
 *
 * <p>A gateway accepts 1.4 times as many connections as streams; further ones wait. Connections may
 * use three quarters of a node's limit of open files, so 10,000 streams need {@code ulimit -n
 * 20000}. Each has a send buffer outside the heap, which grows from 64 to 512 KiB only while the
 * client reads.
 */
package dev.ridethrough.runtime.server;
