/**
 * The service that admits and stores batches. It has these limits, each with its effect.
 *
 * <ul>
 *   <li>Request body: 64 MiB; 413.
 *   <li>One request with its rows, blocks, computed expressions and decoded Arrow strings: 75% of
 *       the gateway's memory pool; 413.
 *   <li>Upload rate: 64 KiB in 10 s; The connection is closed.
 *   <li>Memory for bodies, and for parsed records: a share of the gateway's memory; 429; the first
 *       before the body is read.
 *   <li>Wait of requests for a gateway's CPU: 4 s; 429.
 *   <li>Bodies of a job in flight, once its requests take 2 s: what the gateway completes in 2 s,
 *       and at least 16 MiB; 429.
 *   <li>Requests in flight, per job and gateway: 8,192; 429.
 *   <li>One replica of the input log: {@code source.max_log_size} (64 GiB); 429; from 90% for all
 *       but the holding producer. If others have filled the log, it may add that size again to
 *       finish the oldest window. A live job may exceed it.
 *   <li>Free disk space on any broker, beyond its own reserve: 128 MiB and about 8 s of input; 429.
 *       Producers that hold the oldest open window go on down to 64 MiB, and past one full broker
 *       if two other racks have room.
 *   <li>Producers that have not timed out: 4,096, with IDs of up to 128 ASCII characters; 429 for a
 *       new ID; 400 for any other ID.
 *   <li>Batches with a sequence: 6 million in 10 minutes; 429.
 *   <li>Manifest entries: one for each unfinished pane, gateway and log partition with records:
 *       500,000; 429; from 90% for all but the holding producer.
 *   <li>Retained result windows: what the gateway's memory holds, with those that await a result,
 *       and at most 500,000 in a backfill; 429 until some expire; the holding producer goes on
 *       until closed windows alone fill that memory, or a quarter of it while all jobs need over
 *       80% of the pool.
 *   <li>Rejected list: 32 MiB of one batch, 256 MiB of a job; The rest of the batch is only in the
 *       answer; the older half of the list is deleted.
 *   <li>Growth of that list over HTTP, per job and gateway: 1 MiB/s, after a burst of 32 MiB; The
 *       list takes the first 100 rejections of each batch. Answers and counts have all.
 * </ul>
 */
package dev.ridethrough.gateway.ingest;
