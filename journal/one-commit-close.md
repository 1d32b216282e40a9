# From the last request to the close

## Problem

With 600 workers, a window closed 540 ms after its end, and 586 ms at the peak, against a limit of 512. Once the early merge worked, this path decided most results.
The fleet's traces at d7ae1524 showed five waits, each for the slowest of something.

| wait | evidence |
| --- | --- |
| A timer of 20 ms, one entry to start the close, and one from every gateway | The watermark passed at 529 ms, and the close followed at 564. |
| The slowest log partition's manifest, before the digest | 17 to 140 ms after the close. |
| A producer's slowest upload | At the peak, 1% of bodies took 230 to 460 ms on every gateway, with TCP retransmissions. The watermark came after 700 ms in 4 of 11 closes. |
| A slow gateway's producers | One gateway took twice as long for minutes, and its producers kept returning to it. |
| A hedge that came too late | After a leader's loss, the last row was acknowledged at 1,127 ms and the watermark passed at 2,216. The producer's next batches all completed together at about 2,280 ms. We infer that they had gone to the frozen gateway, and that the stalled requests had raised its hedge delay to 1.6 s. |

## Changes

| commit | change |
| --- | --- |
| a1dcf6bc | A gateway reports a pane as drained from 200 ms before its close (`EarlyDrain`). All gateways wake when the close is due, and the first entry closes it. |
| 880ecc9c | The last rows of a pane skip the 15 ms group, and wait 10 ms instead of 50 for other commits. |
| 7d9aae8c | The client hedges a request that a later one has overtaken after 200 ms, instead of 1 s. |
| a2487a38 | The client avoids a gateway whose mean latency is 1.5 times another's. |
| 289e863c | The client sends a heartbeat when a slow batch completes. Requests that overlap carry the oldest one's watermark, so the close had waited for one more upload. |
| 21f16612 | Gateways read the ledger and the results from all voters at once. |
| 260cbe95 | Results of up to 128 KiB pass through Raft, at up to 64 KB/s for each client, instead of becoming blobs. |
| 9266b533 | A stall does not lengthen the wait for a gateway that answers nothing. |
| 3d128125 | The digest goes to the root at the close. The ledger has decided by then, and workers already read manifests before their sync. |

## Gains

**Only the first two commits were measured apart from the others**, together and in one run each: 19 windows of 2 s on 8 cores, 4 gateways, 48 log partitions and 2M readings/s.
One gateway and one follower were stopped half of the time, in slices of 5 to 60 ms. Cells are the median, p90 and maximum in ms after the window's end.

| | 2290b97f | with both |
| --- | --- | --- |
| close | 526, 551, 572 | 507, 508, 509 |
| manifests stored | 533, 567, 620 | 516, 528, 541 |
| first result streamed | 554, 586, 638 | 541, 553, 558 |
| request, median and p99 | 22, 83 | 23, 88 |

The fleet ran all of them together, beside changes to the workers. Each column is one run, on machines whose steal times differed. Cells are medians at 2M readings/s and at the peak.

| | d7ae1524 | 3f3079e8 | 91376d20 | limit |
| --- | --- | --- | --- | --- |
| last acknowledgement | 293, 481 | 302, 405 | 271, 420 | 160 |
| close | 564, 599 | 524, 502 | 506, 503 | 512 |
| digest at the root | 600, 727 | 528, 511 | 509, 524 | 516 |
| close after the leader's loss | 2,299 | 509 and 562 | 1,127 | 512 |

The limit assumed two commits. **Requests are no faster**: their median was 62 and 101 ms at 3f3079e8, against a limit of 10. No gain of 260cbe95 was shown: a result's append still took 7 to 90 ms.

## Options and wrong guesses

| option | verdict |
| --- | --- |
| Report every pane early | Built first. A request that arrives in the last 200 ms must withdraw the report, and during a failover of the log that lost to the close, so `LiveClosingTest` saw a timely record rejected. A gateway now reports early only if every batch of the last 30 s was covered by its producer's hold. Otherwise it reports when the close is due. |
| Let such a request race with the close | Not built. It shortens the watermark delay by a request's duration. |
| Two gateways seal | Not built. The closing gateway has just proved to be the fastest, and each seal ends with a record for 600 readers. |
| All stores push a manifest | Not built. A manifest that overtakes its blocks makes a reader that is catching up read the pane again. |
| Keep the hedge delay at 200 ms for 2 to 4 s of any stall | Built in 9266b533, and then limited to gateways that answer nothing, since [duplicates prolong a disk's stall](bugs/repair-delays-live-appends.md). |
| Serve 8 instead of 64 control readers in one step of a voter | Dropped. We guessed that the close's record delayed the results' commit, but only 2 of 21 appends overlapped it, and others were as slow. |

The simulation's checker had required a stored manifest before any result. It now accepts one in flight if a gateway has sent that close's digest, and every stored manifest must equal it.
A model that tested the change cut the power of all brokers and gateways between the result and the manifests 16 times, and found no wrong value. No pane is released before its manifests are stored.

## What stands in the way

| cause | measurement |
| --- | --- |
| Uploads through slow gateways hold the watermark. | In the leader's loss at 91376d20, two of the three remaining gateways had 47 and 54% steal time. Their commits took up to 230 and 450 ms, against 88 on the third, which took 60% of the requests. The last row was acknowledged at 967 ms, and the watermark passed 130 ms later. |
| The same, while the rack is still away. | Two windows later, all three had 33 to 59%, and the last acknowledgement came at 1,315 ms. The fourth had resumed only 0.3 s before that window's end, and took 6% of the requests. |
| A request waits for all its sets of stores. | The store step took a median of 24 to 34 ms, and 87 to 229 ms in those two windows, in which brokers of one set had 31 to 50% steal time. |
| A slow Raft leader delays every commit, and the result's append is not explained. | 7 to 90 ms, and 230 ms in that loss. The traces have no point inside the brokers. |
| The gateways' and brokers' CPU time was not reduced. | In the fleet's profiles, TLS and socket writes are a third or more of the store's and the gateway's event loops. On a broker without a vote, about 30% of the Raft loop checks timers. |

A leader whose every sync took 180 ms, at 12 MB/s, delayed no close here: the worst was 510 ms. So the fleet's 3 s with a throttled disk has another cause, which we did not find.
One guess is that the JVM's own writes to that disk, such as its performance counters or the safepoint log, blocked the process.
