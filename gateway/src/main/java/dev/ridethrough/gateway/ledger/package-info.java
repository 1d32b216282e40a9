/**
 * The ledger, which decides which records count.
 *
 * <p>Each job has a one-partition <em>ledger</em> topic, which every gateway applies with the same
 * state machine ({@code LedgerState}). It decides which records count, and holds the answers to
 * retries, the job's watermark, a Kafka source's offsets and the counts of rejections.
 * docs/ingest.md describes what a producer sees.
 *
 * <h2>A request</h2>
 *
 * <ol>
 *   <li>A gateway parses the body, and <em>admits</em> the batch, which fixes its late and future
 *       rows.
 *   <li>It appends one block for each pane and log partition. A block has a checksum and a label:
 *       writer, pane and sequence. A batch waits about 15 ms for other requests that are in
 *       progress, so that they share disk syncs and a ledger entry. Beyond about 25 MiB in flight,
 *       batches queue, and a retry whose first attempt has been committed meanwhile is not stored
 *       again.
 *   <li>It writes one ledger entry that commits the sequence ranges of many batches, and answers
 *       once it has read the entry back.
 *   <li>Every 100 to 250 ms, it appends <em>notices</em> to the input, which list the blocks
 *       committed so far. Workers aggregate a block only once a notice or manifest lists it, and
 *       never read the ledger.
 * </ol>
 *
 * <h2>A repeat</h2>
 *
 * <p>The ledger keeps what each batch's first commit accepted, and its plan version. So a repeat
 * gets the same response, and concurrent attempts cannot add rows to it.
 *
 * <h2>The watermark</h2>
 *
 * <p>The state machine only applies the watermarks that entries carry. Each gateway's {@code
 * WatermarkPolicy} observes the ledger, follows the producers, the Kafka source and the clock by
 * the rules of docs/ingest.md, and adds its decisions to the gateway's next entry. So a changed
 * rule never changes what a stored entry means. A starting gateway restores its policy from a
 * snapshot and the later entries.
 *
 * <p>A producer times out only once every gateway in use has written all that it had queued by the
 * deadline ({@code ProducerTimeoutGuard}).
 *
 * <h2>A close</h2>
 *
 * <ol>
 *   <li>When the watermark passes a window's end, the window is <em>closing</em>: gateways admit no
 *       more rows for it.
 *   <li>It is <em>closed</em> when each gateway in use has committed its requests in flight that no
 *       other gateway has, has left the cluster, has written no entry for 750 ms, or has taken 5 s.
 *       Gateways also probe each other from 400 ms before a live close, and do not wait for one
 *       that has sent neither a response nor an entry for about 200 ms. A commit that comes later
 *       counts nothing, and is answered as unknown.
 *   <li>A gateway whose requests all came from producers that held their windows reports from 200
 *       ms before a live close that it has none in flight ({@code EarlyDrain}). All gateways in use
 *       write an entry when the close is due, and the first one then closes the window.
 *   <li>The gateway whose entry closed the window sends its digest to the merge tree's root, and
 *       appends a <em>manifest</em> of the committed blocks to every log partition, and workers
 *       count exactly those. If it is silent for 150 ms, or has not finished in about 350 ms (1 s
 *       in a backfill), another gateway seals. A close with more windows than the result index has
 *       room for is sealed in steps ({@code SealPacer}).
 * </ol>
 *
 * <p>So every acknowledged row is in its pane's manifest, and input may arrive in any order and any
 * number of times.
 *
 * <h2>Late records</h2>
 *
 * <p>With {@code allowed_lateness}, rows of closed panes go into one more block for each log
 * partition. It belongs to the oldest open pane, so closed manifests never change.
 *
 * <ol>
 *   <li>Its label has a <em>position</em>: the closing time, plus 1 ms for each revision interval
 *       that has ended since. A position is sealed like a close.
 *   <li>Gateways report the sealed positions to the control topic, which starts a <em>round</em>
 *       for the outdated windows.
 *   <li>Gateways append a <em>revision manifest</em> of the late blocks. Workers add those before
 *       the round's position to their copy of each window, or replay it.
 *   <li>The results index takes a higher round as the next revision, and marks a window final once
 *       no round follows.
 * </ol>
 *
 * <h2>An update</h2>
 *
 * <p>The ledger accepts one update of each version, chooses its boundary after every committed row,
 * and from then on ignores a commit of an older version that reaches the boundary. Any gateway
 * copies the new plan to the control topic. A plan only grows, so workers keep their state. A row's
 * pane, columns and validity follow its event time, so a retry stores the same blocks. Blocks,
 * manifests, partials and backups carry a version, for which their readers wait.
 *
 * <h2>A Kafka source</h2>
 *
 * <p>A batch's commit also replaces its partitions' committed offsets, and applies only if they
 * have not changed since the read. So any gateway may read any partition. Readers <em>report</em>
 * each partition's event time, and the watermark is the lowest of these.
 *
 * <h2>A table change</h2>
 *
 * <p>A gateway appends the rows to the job's table topics. The ledger then gives the change its
 * version and effective time, and a gateway publishes both. Notices and manifests name the table
 * version that their rows need, and workers wait for it.
 *
 * <h2>Retention</h2>
 *
 * <p>The ledger keeps the manifests until their windows are final, and gateways append them again
 * while a window waits. Gateways snapshot the ledger every minute of activity, or less often if a
 * snapshot exceeds 6 MB, and trim it to about 11 minutes, which is all that a starting gateway
 * reads.
 */
package dev.ridethrough.gateway.ledger;
