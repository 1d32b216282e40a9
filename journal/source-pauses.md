# A source pauses at a discontinuity

## Problem

The reader guessed at each discontinuity, and a wrong guess gave an exact, final result that was wrong.

| discontinuity | former guess | observed at commit 9f0999b9 |
| --- | --- | --- |
| Retention deletes unread messages. | Continue at the earliest one. | A count of 200 instead of 300, in the state `running`. |
| The topic has another ID. | A recreated topic, unless its cluster ID and timestamps suggest a mirror. | A mirror with the same cluster ID counted twice. |
| The offsets have a gap. | Compaction, if no follower fills it in 5 s; then no check for a minute. | A corrupt first batch was skipped. |
| A schema ID has another definition. | The new one applies to all unread messages. | Not run. |

Each guess had been refined after a find: [mirrors](bugs/source-mirror-counts-twice.md), [a rebuilt Kafka](bugs/rebuilt-kafka-stalls-source.md),
[corrupt headers](bugs/corrupt-source-header.md). The last two entries end with cases that give the reader the same responses, so no refinement could be the last.

## Decision

The ledger binds the source to a cluster ID, a topic ID and its schemas' fingerprints (`SourceBinding`). A reader that finds anything else sends no report, so the partition
holds its windows, as in an outage. Only an operator's `ResetSource` changes the binding or skips offsets.

| question | option | outcome |
| --- | --- | --- |
| Where is a pause stored? | in the ledger | It would need a second rule to end when the former topic returns. |
| | **nowhere; each fetch finds it again** | Chosen, except for a truncation. A partition that grows again can hide that, so the committed offset has a flag. |
| another topic ID, once all committed rows are final | continue | Nothing counts twice, but the old topic's unread messages are missing from later windows. |
| | **pause** | Chosen. |
| a reset to an earlier offset of the same topic | read again | It counts twice, and `earliest` would do so in every intact partition. |
| | **keep the higher offset** | Chosen. The state machine takes the maximum, so the intact partitions may go on committing. |
| a repeated reset to `latest` | **refuse it without a `source_error`, or with an outdated `reset_count`** | It would skip valid messages. |
| the rejections of a killed attempt, while the topic is missing | void them at the reset | A reset needs a topic, and the list answers 503 until then. |
| | **void them when a reader finds no topic, or another** | Chosen. Changing the offsets' versions is always safe. |
| the leader probes of `SourceGapCheck` | delete them | A compacted topic without a follower would skip a corrupt batch that they detect. |
| | **keep them, and delete its two timers** | Chosen. They are evidence, not guesses. |

Only the chosen options were built.

A new test corrupts each batch while a fetch holds only one. It found three more misreads, also with an intact follower. A negative base offset and one inside the preceding batch
were taken for a fetch within a batch, so `4, 5, 6, 7` was read as `6, 7, 6, 7`; both are now corrupt. Between two gaps, a batch was read twice, at the leader's offset and at the follower's.
A batch with one checksum and two offsets now pauses the partition.

## Stale metadata

`metadata.max.age.ms=180000` in a properties file hid an added partition: 20 messages in each window instead of 40. `retry.backoff.ms` has the same effect,
because it is also the minimum interval between metadata requests. The source now sets these after the file. Since a refresh can also be late, a response counts only if
the metadata is under 400 ms old, or once its own broker has confirmed the IDs and the partition count.

## Costs and limits

- A recreated topic, a rebuilt Kafka and a truncation now need a command.
- A compacted topic needs the right `DescribeConfigs`, or `source.kafka.compacted`. Each response that starts after a gap costs a fetch from each in-sync follower.
- Two cases cannot be detected: [a corrupt offset in a compacted topic](proof-compacted-gap.md), and [a reused schema ID](proof-reused-schema-id.md).
- The scripts `kafka/recreated-topic-closes-windows`, `kafka/retention-gap-not-reported` and `kafka-log/truncation-counts-twice` expect reading to continue by itself, and are outdated on purpose.
