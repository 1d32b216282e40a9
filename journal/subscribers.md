# Many subscribers, and stalled ones

All figures are from `benchmarks/run interfaces --sections subscribers,stalled_subscribers` on 8-core VMs, which ran the whole cluster, 2M readings/s and all clients.

## The problem

4,000 subscribers that read nothing still delayed another job by 8.9 s, on a gateway with 512 MiB. `/proc/net/sockstat` showed why: TCP held 2.1 GB, above the kernel's
pressure threshold, so the gateway's connections to the brokers suffered too. Each stalled client had been sent a full buffer of 512 KiB. The 3,300 that the gateway
had disconnected kept theirs as orphans, because an orderly close waits for the data to be sent.

| change | reason |
| --- | --- |
| A send buffer starts at 64 KiB in each burst, and holds at most half of what the burst has written. | `TCP_NOTSENT_LOWAT` would be the right tool, but Java cannot set it. |
| A stalled connection is reset. | It leaves no orphan. The two changes took TCP's peak to 220 MB. |
| A stream writes 8 KiB at a time, and no longer waits for memory. | Healthy subscribers queued behind the stalled ones of their job. All streams can now write at once. |
| One timer checks all writes. | Each write scheduled and cancelled its own. |
| Blocked streams are disconnected from 10% of the pool on. | At 25%, the survivors left so little for request bodies that producers got 429. |
| Connections are limited by the open files too, and a refused stream is closed. | Helidon's accept loop stops for good at the first failure, and leaves `Connection: close` to the client. With `ulimit -n 1000`, 535 of 1,200 streams were admitted and the gateway stayed ready. |

The changes were timed only together. Each of three VMs ran 23d929f with and without them, two of them the old code first:

| p99 delay, ms | without | with | gateway CPU, s |
| --- | --- | --- | --- |
| 4,000 stalled on another job | 5,530; 5,727; 2,426 | 2,387; 3,117; 1,659 | 220 to 237, then 53 to 70 |
| 4,000 stalled on the same job | 3,299; 4,256; 4,029 | 1,381; 1,467; 1,170 | 203 to 254, then 44 to 55 |
| 1,000 subscribers of whole results | 863; 1,097; 1,110 | 805; 1,024; 985 | 29 to 35, then 28 to 34 |
| 10,000 of single districts | 956; 1,386; 1,142 | 1,049; 1,180; 1,142 | 37 to 53, then 38 to 49 |

The last two rows are within the noise. On a long link, a result of 220 kB now takes about four round trips, as it does after TCP's own restart from idle. That was not measured.

## What remains

The first two windows of a new cluster exceeded 2 s in 6 of 10 runs with 4,000 connecting just before each close, by up to 1.8 s; without them, the worst was 1.6 s. The VM was then
86 to 90% busy, and the gateway took about 3 cores with code that was not compiled yet. No later window exceeded 1.9 s. Admitting only 1,000 new streams a second was meant to
help, and made it worse: 6.0, 3.0 and 3.8 s.

With 1,000 subscribers, a window's first arrival is 570 to 930 ms after its end, and the last follows 60 to 390 ms later. The p99 is the worst of seven closes. System calls
of 8 KiB are 62% of the gateway's part, which is about 0.7 ms of CPU for each event. Larger writes would have to bypass Helidon, would not help TLS, and could save
about 50 ms on eight cores. They were not built.
