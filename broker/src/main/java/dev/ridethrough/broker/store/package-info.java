/**
 * The block store, which holds a job's input and checkpoints.
 *
 * <p>Each log partition has three stores in three racks, or five in five at a fault tolerance of 2.
 * A store holds an unordered set of immutable <em>entries</em>: the records with one timestamp that
 * one client appended to one partition in one event-loop step, named by (writer, sequence). There
 * is no leader. The manifests decide which records count, so a store that lacks an entry can delay
 * a result, but not change it.
 *
 * <h2>Appends</h2>
 *
 * <p>A client sends one frame to each store, and an append completes once most stores, in as many
 * racks, have synced it. All frames that arrive during one sync share the next. At most 64 MB to
 * one store are unanswered, and what a slow store misses is left to repair. An append fails after
 * 10 s without a quorum. If there are spare brokers, a partition moves to them once it has lacked a
 * quorum for 500 ms.
 *
 * <h2>Reads</h2>
 *
 * <p>A cursor subscribes at all stores. One, normally in the reader's rack, pushes entries up to 16
 * MB ahead of the reader. The others send only the IDs that they hold, at most every 40 ms. When an
 * offered entry is 20 ms overdue, a store that holds it takes over, and pushes exactly what the
 * cursor lacks. That one rule covers a dead, frozen, slow, lossy or refilling store, and a broken
 * link. Repeated changes raise the 20 ms to 80, and duplicates raise the timeouts further ({@code
 * CongestionMonitor}). A store queues 0.5 MB for a slow connection, and up to 4 MB for a fast one.
 *
 * <p>The tail is pushed from memory before its sync, and older entries are read through the page
 * cache. Live reads and replay have separate threads and connections. An idle cursor only renews
 * its lease, every 7.5 s.
 *
 * <p>Frames and reads use the direct buffers of a {@code BufferPool}, so only the kernel copies an
 * entry in a store.
 *
 * <h2>Maintenance</h2>
 *
 * <ul>
 *   <li>Repair: Stores exchange their ID ranges every second, and copy what they lack, 4 MB at a
 *       time, with a pause as long as its sync. Beside live appends, the pause after a sync of over
 *       25 ms grows with its square, up to 2 s.
 *   <li>Scrub: Every read verifies a checksum. A starting store scans all its segments at full
 *       speed. A background scan follows at 8 MB/s, each segment after 5 s and then at intervals
 *       that double up to 10 minutes. A damaged entry counts as missing.
 *   <li>Trim: By event time. While input arrives, dead segment files are reused; otherwise they are
 *       deleted one at a time.
 *   <li>Compaction: All jobs share the segments. The live entries of one that stays three-quarters
 *       dead for 30 s are written again.
 *   <li>Drain, replace: Earlier stores serve reads and repair until all current ones have synced
 *       their entries. As many silent earlier stores as the fault tolerance are given up after 20
 *       s, and more never are.
 * </ul>
 *
 * <h2>Readiness</h2>
 *
 * <p>A store is caught up once it has metadata that a quorum has confirmed, has verified its disk,
 * and has synced every entry that the live stores of its partitions hold. It repeats that
 * comparison every second, and a pass counts for 5 s. A failed write, a damaged entry or a
 * partition that moves to it ends that at once. Two stores with a cut link compare themselves
 * through a third.
 *
 * <p>A store whose disk may have lost entries counts like a silent one, in reads, drains and the
 * status, until it has compared itself with enough other stores ({@code StoreIntegrity}). After a
 * crash of only the process, a {@code StoreWitness} in {@code /dev/shm} shows that it lost none.
 *
 * <h2>After a restore</h2>
 *
 * <p>Manifests and notices follow from the ledger, so those of a store whose disk is newer than the
 * Raft log would seal open panes. Every second, a store therefore reads the Raft log's position and
 * appends it as a <em>marker</em>. At its start, it keeps the manifests and notices only up to the
 * last marker that the log still includes. Its peers or the gateways replace any valid ones among
 * the rest; gateways append each retained manifest a second time for that.
 *
 * <h2>Files</h2>
 *
 * <p>{@code NUMBER-MARKER.v3.segment} holds up to 32 MB of entries. Each follows the random 8-byte
 * marker and ends with a CRC32C, so a damaged byte costs one entry. {@code NUMBER-MARKER.v3.index}
 * repeats the headers for a fast start, and is rebuilt if it is missing or damaged. A segment
 * without an index is written again, since its last sync may have failed. Version 1 has no Raft
 * positions. Version 3 marks each sync, so that a start can report corruption. A store refuses to
 * start on an unknown version. {@code SegmentFile} has the format, and {@code
 * broker/src/test/resources/stored-formats} a sample.
 *
 * <h2>Limits</h2>
 *
 * <ul>
 *   <li>A store takes no input with less than 256 MB of free disk. Results and rejected records
 *       stop at 128 MB, manifests at 96 MB, and large records of the control topic and the ledgers
 *       at 16 MB. So results can always be read, and a job cancelled.
 *   <li>Its index takes 32 bytes of heap for each retained entry, whatever the entry's size.
 *       Gateways refuse input once that reaches about 40% of a broker's heap, which is 13 million
 *       entries for each GB. Producers that hold the oldest window may add 15%.
 *   <li>The scrub reads through the page cache, so it finds damage below a cached page only after
 *       that page's eviction.
 *   <li>With spare brokers, a client sends one frame for each distinct set of stores.
 * </ul>
 */
package dev.ridethrough.broker.store;
