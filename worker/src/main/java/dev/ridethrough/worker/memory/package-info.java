/**
 * The accounting of a worker's memory.
 *
 * <p>All jobs on a worker reserve memory from one pool. When it is full, the largest job gives way,
 * and the others keep running:
 *
 * <ol>
 *   <li>The worker drops what it can read again: the newest open panes of a backlog, the cache of
 *       revisions, and keys that no window has. It then drops that job's decoded standby keys, its
 *       hedges, and its standby copies for 30 s. A takeover then reads the log instead. Last, it
 *       drops the partly merged windows of a backlog, which their senders repeat, the separate
 *       slices of emitted cumulative steps, and all open panes but the oldest.
 *   <li>A window whose build would not fit beside the job's state even without other jobs is
 *       oversized. Otherwise the worker suspends the job and frees all its state. The job's status
 *       is {@code suspended}, with the sizes and the remedy. Ingest continues, the input stays in
 *       the log, and live windows are {@code unavailable}.
 *   <li>The job resumes within seconds when another job frees memory or partitions move to new
 *       workers. Otherwise it tries again after 30 s, and then at most every 2 minutes, or after 2
 *       s if its last retry finished windows. Unless memory was freed, each retry has a smaller
 *       {@code PassPolicy}, and follows after 2 s while a closed window waits. Every window then
 *       gets its exact result.
 * </ol>
 *
 * <p>Jobs that are suspended on different workers take turns; see {@code StalledJobs}.
 *
 * <p>A job reserves its state and 1.25 to 2.5 times its largest partition again, so more {@code
 * source.partitions} make more keys fit. State counts with the whole G1 regions that its large
 * arrays occupy, which can be twice their size. Even without keys, each partition takes about 6 kB
 * for each query, and 2 kB for each slide with records.
 *
 * <p>An exception or an {@link OutOfMemoryError} in a job's computation also suspends only that
 * job, with that as its reason. The worker retries after 2 s, and doubles that delay up to 2
 * minutes. See {@code journal/heap-exhaustion.md}.
 */
package dev.ridethrough.worker.memory;
