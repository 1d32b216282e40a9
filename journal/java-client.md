# The Java client's retries and watermark

## A frozen gateway

A paused process accepts connections and never answers, and a producer stops holding windows after 10 s. So
an attempt gets 4 s, then the batch goes to the next gateway. A fixed limit would never let a large batch
through a slow link, so it doubles whenever every gateway has timed out. The limit covers the response body too.

The first version waited on the future of `HttpClient.sendAsync`. A test that called the producer from a
parallel stream hung for its whole 60 s timeout. That future completes on the common pool, whose threads were
all blocked in `sendRecord`. The client now completes its own future from the body subscriber, and the test passes.

## The watermark

| Option | Verdict |
| --- | --- |
| Read each record's event time, and declare the latest less a delay | Needs the schema, and one wrong clock would close everyone's windows. |
| Declare nothing | The default: the gateway derives a watermark, and has rules for wrong clocks. |
| Let the application promise a time | Offered as `advanceWatermark`. Each batch remembers the promise in force at its first record, and a request carries that of the oldest other unanswered batch. No record has to be parsed. |

## Batches in flight

The producer sent 440k readings/s. That is 4 batches of 11,000 JSON records for each 100 ms group commit, so the limit
was the bytes in flight and not the CPU.

A higher fixed limit fails on a slow link: concurrent uploads share it, all exceed the 4 s timeout, and all start again.
We sent 40 MB to a mock gateway that reads 2.5 MB/s in all, once for each option:

| limit | time | bytes received |
| --- | --- | --- |
| 4 | 22.6 s | 40 MB |
| 32 | 109.7 s | 180 MB |
| from 4 to 32: one more for each full batch answered within 1 s, one less for each slower answer (chosen) | 21.6 s | 40 MB |

Small batches do not raise the limit, because their latency says nothing about the link's bandwidth.

`writeValueAsBytes` creates a generator for each record. On a busy machine it took 592 ns for a five-field record and
667 ns for a map, against 274 and 401 ns with one `SequenceWriter`. That class also shares its object IDs between
records, which would break a type with `@JsonIdentityInfo`. So each thread keeps only a generator, and discards it after
a failure.

Sending CSV or Arrow would halve the bytes, but needs the job's schema in the client. It was not built.
