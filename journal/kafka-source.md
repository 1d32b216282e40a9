# Reading a user's topic exactly once

## Problem

A gateway can die, or freeze and return, between storing messages and recording their offsets. Workers
deduplicate by batch ID, so the next reader must repeat exactly the same batch. What a consumer's poll
returns is not repeatable.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Kafka transactions over the input topic and the offsets | An open transaction of a frozen gateway blocks committed reads of every input partition until it is fenced, and the offsets may be in another cluster. |
| Batches aligned to fixed offset multiples | A slow topic never fills one, so results wait. |
| The source offset in every row, deduplicated by workers | More bytes and more work for every row on the hot path. |
| One named producer and one batch for each source partition | Appends grow with source partitions times log partitions, and a named producer times out, which would make a backlog late. |
| **Fix the ranges of all partitions in the ledger, then ingest them** | Chosen. One ledger round trip more for each batch of up to 100 ms or 8 MiB. |

## Decision

The ledger holds one checkpoint, replaced by compare-and-set on its version. The version gives the batch
ID. Writing the next checkpoint states that the previous batch was answered, and carries the watermark.
Which gateway reads is therefore only a matter of efficiency.

The per-partition event times are not in the checkpoint. A new reader starts at 0, which holds
everything until it has seen each partition or found it idle. That costs about a second after a takeover.
[Longer idle timeouts](source-idleness.md) later moved them into the checkpoint.

A partition is idle only against end offsets that were fetched after its silence began. Silence alone
would treat a broker outage as idleness, and reject the backlog afterwards.

One gateway reads the whole topic, one batch at a time, which limits a source's rate.

## Topics that lose messages

The consumer had `auto.offset.reset=earliest`, like the log's own. A review of the caveat "as far as the topic has
retained it" found three silent faults in that:

| event | before | now |
| --- | --- | --- |
| A partition is truncated below the reader, as by an unclean election | Its retained messages were counted again in open windows: 255 rows for 155 in `KafkaSourceIT`. A reader that kept running escaped in one of two runs. | Reading continues where Kafka says that the logs diverge, or else at the end. |
| The topic is created again, and passes the old offset before the reader looks | Its first messages were skipped: 304 rows for 405. | It is read from its start. |
| Retention overtakes the reader | The gap was skipped silently. | `source_error` names both offsets. |

An offset beyond the end cannot tell a truncation from a new topic, so the checkpoint also holds the topic's ID. The reader
fetches the ID after each read, which is one metadata request for each batch. Stopping the job at a gap was rejected: the
messages cannot come back, and the stop would lose more. A partition that is truncated and grows past the old offset while
the reader restarts is not noticed; the messages in between are then skipped, and none is counted twice.

The first version kept the notice of a gap in the reader. Its test then failed: a second gateway that had just started took
the source over and cleared `source_error`. The notice is now part of the checkpoint.

## A range that reads differently

A takeover repeated the checkpoint's ranges under the same batch ID. After compaction that is another batch, whose blocks
workers would mix with the first one's. The ID now hashes every offset and value. A reader that computes another ID replaces the
checkpoint, and the ledger then ignores the old ID's commit, so its blocks enter no manifest. A commit increments the checkpoint's
version, so only one of commit and replacement applies, and a committed batch is never read again.

One command that commits a batch together with its offsets would be simpler, and would save a ledger round trip. It was not built:
manifests did not exist yet, and a format 1 checkpoint needs the repeated read anyway.

The checkpoint also stores each position's leader epoch, so that Kafka can tell a new reader about a partition that was truncated
and has grown again. No test covers that sequence.

## Memory and slow links

A poll of up to 50,000 messages decompressed a 585 kB topic to 1 GB. The consumer has no limit on decompressed bytes. Polling one
message at a time would cost a poll for each, and a deserializer that throws makes the client log an error each time. So the
deserializer reserves memory and returns null when a value does not fit, and the reader seeks back to that message. Polls of
256 messages make that rare. The test of that topic, with its producer, takes 12 s with 512 MiB gateways.

At 8 Mbit/s a full fetch outlasted the request timeout of 3.3 s, which the consumer retries silently for ever. A fixed timeout of
30 s would only move the limit, and would slow the detection of a frozen broker. A reader now fails when unread stable offsets do not
arrive, and the next one uses a quarter of the fetch size and three times the timeout.
