# Where a producer's sequences start

## Problem

A producer's watermark follows its unbroken run of answered sequences, and the run began at 0. One that counted from 1
looked as if its first batch were missing, and held every window for the 10 s of `producer_timeout`. But if sequence 1 is
answered first, sequence 0 may well be in flight.

## Options

They were compared by reasoning; only the last was built.

| option | fails on |
| --- | --- |
| Start at the first answered sequence | Any producer with several requests in flight: a small second batch overtakes a large first one, which is then late. |
| Accept 0 or 1 as a start | The same race between 0 and 1, and producers that count from a timestamp. |
| Wait 1 s, then start at the lowest answered sequence | A first batch that takes longer to upload, or that is refused with 429. |
| **Wait 1 s, then start at the lowest sequence that any gateway has seen** | Chosen. Fails if the first request needs more than a second longer than a later one to reach any gateway. |

## Decision

When the headers of a request arrive and its producer's run has not started, the gateway writes the sequence to the ledger
unless a lower one is known. From then on that sequence is an ordinary gap, with the whole timeout. This costs a command for
a producer's first requests, and nothing afterwards or with `Producer-Watermark`.

The remaining case cannot be told from a producer that starts higher, so the second is a trade between it and the 2 s
in which a live window must be served. The rows of such a request are answered as `late`, never dropped silently. It does not count as
a restart either, which would have held the windows for another timeout.

The second at first ran from the first answer. [The audit](interface-audit.md) sent sequences 3, 2, 1 and 0 about 0.3 s apart on
a busy machine, and one batch was late. Each answer below all earlier ones now starts the second again.

## The rule in full

A producer's first run starts when sequence 0 is answered. Without it, the run starts 1 s after the lowest answer (in a backfill, 10 s if its records are over a minute behind the clock), at
the lowest sequence whose headers have reached any gateway by then, even if that request is still uploading, was
refused or has failed. A new live job waits 9 s longer, unless its first result is due by then. A gateway failure or an outage in that time extends it to `producer_timeout`. If your first
request may take longer to reach a gateway, wait for its answer before you send the second, or send `Producer-Watermark`.
