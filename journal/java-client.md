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
