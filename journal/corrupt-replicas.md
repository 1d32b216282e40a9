# Reading a corrupt Kafka replica

## Problem

A batch's checksum covers neither its base offset nor its length, and a broker copies segment bytes to the socket unchecked.
One flipped bit on a running leader gave a count that was too low and labelled `exact`, with two intact replicas.
[Manifests](manifests.md) detect that for input, and need a way to read another replica. The control, ledger and results
topics have no manifest, so their cursor must be right by itself.

## What Kafka 4.4.0's source says

- A follower serves a consumer's Fetch from version 11 on, with no broker setting (`FetchParams.fetchOnlyLeader`).
  It answers ListOffsets only for the debugging replica ID.
- A broker seeks from an index entry to the first batch whose base offset is at or beyond the target. So it returns a batch with
  too high an offset for other batches' offsets too, and passes over one with too low an offset.
- After a length that exceeds the file, it continues with the next segment, without an error.

## Options

| option | verdict |
| --- | --- |
| Check the offsets that `KafkaConsumer` returns | Not built. It hides batch boundaries. Starting at 12 in a batch 10..13 that is labelled 11..14, it returns consecutive offsets with wrong records. |
| `client.rack` and a replica selector | Not built. It needs a broker setting, and the leader chooses. |
| The consumer for attempt 0, and raw fetches for the others | Two readers, and the ordered topics keep the first option's fault. |
| One reader on Kafka's `NetworkClient` and `Metadata` | Chosen. It gives up fetch sessions and `client.rack`. Its CPU cost against the consumer is not measured. |

`OrderedReader` accepts a batch's offset when an adjacent batch, the high watermark or a second replica agrees. Otherwise it asks the next replica.
After a leader change or a failed request it fetches its last batch again, which detects a truncation even if the log has grown since.
If no replica has the batch, the cursor stops, logs an error and keeps trying. An exception would let one job's ledger stop every gateway.

`InputReader` stays on one replica, delivers every batch with a valid checksum, and probes past unreadable offsets in growing steps.

## Wrong guesses

`PartitionReaderTest` flips one bit for each seed, and reads through Kafka's own segment search. It refuted four versions of `InputReader`:

| guess | counterexample |
| --- | --- |
| The next offset reaches the next batch | The broker returns the corrupt batch again, and the next one does not fit the fetch. |
| A larger fetch at the following offset is enough | That offset is indexed, so the batch between is skipped. The same offset is now fetched again. |
| A batch that contains the fetch offset is at its true offset | Probing reaches the false offset, and jumps past real batches. |
| A batch that ends at the high watermark is at its true offset | 82 became 90, in a log that apparently ended there. |

The final version passes 20,000 seeds. All seven cases of `CorruptLogIT` fail on the first release: a flipped length gave an exact 90,000 of 200,000.

## Followers read the corrupt batch too

`verification/run faults --duration 100s --faults=bit-flip --max-fault-duration=8s --workers=3 --meters=20000 --rate=5000` recovered from four faults
and failed at the fifth. A base offset ten records before the leader's end had become 1,053,921. The leader returned that batch for the followers' offset 5,355.
Both threw `OffsetsOutOfOrderException` and stopped fetching the partition. With one in-sync replica, ingest stalled until the run ended 5 minutes later.
Followers fetch again after a change of leader, which [gateways now make](slow-kafka-broker.md#a-corrupt-leader).
