# The block store

## Problem

Kafka waits for every in-sync replica, so one dead broker stopped appends for 2 to 3 s. Manifests made the order of input irrelevant.
A prototype that wrote to three stores and waited for two had no stall, and took 3.6 and 5 CPU-seconds for each GB of large and small appends,
against BookKeeper's 14 and 27 and our Kafka's 17 and 71. It had no recovery, reads from disk, repair or trimming.

## Design

Only the chosen options were built, except for the files.

| question | options | choice and reason |
| --- | --- | --- |
| Entry ID | Random; (clock, writer); (writer, sequence in the partition) | The last. Any set is then about one range for each writer, so a cursor's whole history, a store's inventory and a repair request each fit one small idempotent message. The others need digests, and a reader that forgets IDs. |
| Reader's failover | Tail two stores; stores gossip, and the reader trusts one; one source, and IDs from the others | IDs from both others, since a record may be on the source and only one of them. Two tails double the traffic. A refilling store cannot know that it is complete. |
| An overdue entry | Fetch it alone; change the source | Change the source: one mechanism for every fault, and no merge of two streams. Two simultaneous faults can make it alternate. |
| Push | After the sync; before | Before. A block counts only once committed, and sync times differ enough to cause needless changes of source. |
| Offset of an append | The writer's clock; a constant | A constant. The ledger's hints and trim fence are then inert, and no clock can void a commit. |
| Resuming inside a pane | Wall clocks; a hybrid logical clock | Hybrid, with 250 ms of margin, and the arrival delay in the index. A miss costs a second read, which ignores offsets. |
| Segments | For each job; shared | Shared, for one sync whatever the number of jobs. That needs compaction. |
| After damage | Drop the rest of the file; search for a magic number; search for a random marker | The marker. A user's text could imitate a constant. It also hides the old content of a reused file. |
| Cache | On the heap; the page cache | The page cache. The collector would copy a heap cache, in the process that runs Raft. |

Writes of 1.4 MB, each synced, on ext4; CPU for one copy, two runs of a script:

| file | s/GB |
| --- | --- |
| growing and then deleted, 256 KB a call | 0.94, 0.99 |
| the same with aligned calls | 0.73, 0.84 |
| reused, aligned (chosen) | 0.31, 0.39 |
| growing, `O_DIRECT` | 0.32, 0.35 |

`O_DIRECT` would make each 5 KB entry of a replay a read from the device.

## Measurements

`benchmarks/run block-store`: three brokers on one 32-core VM, which other work kept at a load average of 40 to 90. One run each.
CPU is in s/GB for all three, without JIT compilation. "Store" leaves out what Raft and the transport take without input.

| appends | brokers, first version | brokers now | store | append p50, p99 (ms) | one broker frozen: longest append, read (ms) |
| --- | --- | --- | --- | --- | --- |
| 235 KB, 27 MB/s | 13.4 | 11.5 | 7.7 | 17, 402 (7, 14 in the first version's run) | 67, 78 |
| 5 KB, 27 MB/s | 18.4 | 15.0 | 11.4 | 8, 33 | 35, 56 |
| 235 KB, 336 MB/s, on tmpfs | | 5.2 | 4.8 | 6, 42 | 34, 33 |

- So it takes twice the prototype's CPU at 27 MB/s, and BookKeeper took 1.8 and 2.4 times as much, in another harness. A frame passes
  three threads, and the profile's top entries are context switches. The prototype had one thread.
- Reuse and alignment lowered the writer and maintenance threads from 4.0 to 2.3 s/GB on large appends. Socket chunks of 512 KB instead of 128 and 64 KB
  were not measured alone on large appends, and gained nothing on small ones (5.4 and 5.2 s/GB in the transport).
- At 336 MB/s the one shared disk, which wrote 400 to 970 MB/s, did not keep up with three copies: appends waited 4 s, and a longer run timed out.
- One cursor catches up at 640 to 1,010 MB/s with large records.
- Deleting 2 GB raised another file's longest sync from 10 to 13 ms with pauses, and to 12 ms without. The pacing gains nothing on this disk.
- In the main job at 8M readings/s, the workers received 2.36 GB for 2.37 GB appended, so failover caused no duplicates to speak of.
- `gridwell --rate 8000000 --long-window 40s --warm-up 20s` ran twice. The brokers took 0.8 and 0.9 cores, which Kafka took at 2M/s.
  The first run failed: two windows closed 7 s late without a fault, as each gateway fell silent for over 1.5 s. The machine
  showed I/O pressure afterwards, but the cause was not found. The second had no violation, a delay p99 of 780 ms, and 2.5M readings per CPU-second.

In the simulation, the longest read delay over five seeds was 10 ms with the source killed, 57 powered off, 59 frozen, 59 with an
empty disk, 62 with a full one, 64 with 20% loss and 72 with a broken link. Appends took at most 12 ms.
600 seeds of `StoreDurabilityTest` passed before files were reused, and 300 after. Without the sync it fails 12 of 12 cases, and without the scrub 7.

## Failures on the way

- A repair reply of up to 4 MB in one message delayed the peer's appends to 29 ms in the simulation. It now leaves in parts of 256 KB.
- Index pages were keyed by their first sequence, a multiple of 64, so the hash table degenerated into trees: the top method in the store's profile.
- Topic IDs restart in a new cluster, so a foreign disk could have supplied manifests. The stored ID now includes a hash of the topic's name.
- Letting the count of spare files fall gradually kept a deleted topic's space for too long, and was reverted.

## An index after a failed write

A segment whose write failed was sealed with an index of its synced entries. A later scan, after a read error, synced and adopted the failed
entries too, so their retries were acknowledged without a write. The next start trusted the index and lacked them on that store.
`StoreDurabilityTest` showed it in 2 of 400 seeds. Syncing every loaded segment was a wrong guess. Such a segment now gets no index, and no seed fails.

## Late closes on small machines

`surge --modes adaptive --long-window 90s` on an 8-core VM, with the free disk space and the run queue sampled every 2 s, had two kinds:

- **Up to 10 s, as workers returned.** No core was idle, 40 to 50 threads were runnable, and the disk received two thirds of the offered input. `rack-loss-all-roles` at 8M readings/s
  showed the same in its one late return of 12, at 6.2 s: the machine is 70% busy without a fault, and four new JVMs, a refill and the moves need more than the rest. On 32 cores no return took over 788 ms.
- **Up to 34 s, from a full disk.** Three brokers had written 23 of its 24 GB. They shared it, so they overshot the gateways' reserve, and 187 MB remained. The stores then refused
  manifests too, and a window that closed on time had its result 27 s later. Only a finished window frees space, so that could have lasted for ever. Small appends may now use half of the store's reserve.

## Against BookKeeper, on an idle machine

BookKeeper 4.18.2 had three bookies and one ZooKeeper, quorums of 3, 3 and 2, `DbLedgerStorage`, CRC32C, a group wait of 1 ms, and one ledger and one long-polling reader for each partition.
It deleted nothing, while the brokers trimmed. Its harness, which is not in the repository, sent the bursts of `benchmarks/run block-store` at 27 MB/s, and measured 20 s after 20 s of warm-up.
The two alternated three times on an idle 8-core VM, at d05cbc0. CPU is in s/GB for all servers, without JIT compilation.

| appends | BookKeeper | store | ratio of medians | whole brokers | ratio |
| --- | --- | --- | --- | --- | --- |
| 235 KB to 6 partitions | 19.9, 20.9, 20.4 | 9.4, 8.6, 9.0 | 2.3 | 14.5, 14.6, 13.7 | 1.4 |
| 5 KB to 120 partitions | 55.2, 54.9, 49.5 | 15.9, 16.3, 15.5 | 3.4 | 21.4, 21.5, 20.1 | 2.6 |

Whole brokers include idle Raft and its clients' polls, which a log on BookKeeper would need as well. BookKeeper's figure includes its idle CPU, 2 to 5 s/GB; without it the first ratio is 1.8.
Without a reader it took 13.1 and 21.1, in one run each. At 108 MB/s, in one run each, it took 35.2 against the store's 5.5 on large appends, and failed most of the small ones, which the store took at 16.0.
The store's profile is flat: a quarter each for reading sockets, indexing, building pushes and writing sockets.
