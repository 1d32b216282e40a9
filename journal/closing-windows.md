# Closing a window in two steps

## Problem

Several gateways append rows while any of them may close a window. A row that is stored but committed
after the close may or may not precede the seal, so its request can only be answered as unknown. An
anonymous client cannot retry that safely, so it should happen only under faults. But the gateway that
closes cannot see another gateway's requests in flight.

## Options

Only the last one was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| One `Close(T)` record, with each proposer waiting for its own requests | The other gateway's requests lose the race at every close that has stragglers. |
| Write an intent to the ledger before each append | One more synced round trip on every acknowledgement, to protect a rare case. |
| Let the loser read the input log, to see whether its block preceded the seal | A batch spans partitions, so the answer can differ row by row, and the gateway must read at the input rate. |
| Gateways vote for a predicted close, and park requests until the vote is folded | Saves one round trip, but a void vote has delayed requests for nothing, and parking needs its own fairness rule. |
| **Closing, then closed** | Chosen. One more round trip at a close, none on a request. |

## Decision

There is no `Close` record. After every entry the fold recomputes the watermark, so a commit that
releases a hold also starts the close, and an empty entry does it for the clock. From then on the window
is *closing* and gateways admit no rows for it. Each gateway that has admitted rows lately reports when it
has none in flight, and the last report makes the window *closed*. An idle gateway is not asked; its
first request costs one entry to register.

A frozen gateway delays one close by 750 ms of silence. The first version also waited that long for a
gateway that had died seconds earlier. Removing it as soon as it left the membership was too eager:
on a machine at load 60, a healthy gateway was suspected, and one of its clients got an unknown answer in the
same seconds. It is now removed if it has not joined again within a second.

Closing times are window ends, not pane boundaries. With windows of 4 s and 6 s the pane is 2 s, and
closing the pane at 10 s would reject rows whose windows are all open.

Timeouts run on *active time*: the sum of the intervals between ledger entries, where an interval over
1 s counts as 250 ms. An outage or a leader's clock jump therefore expires no producer and no
deduplication answer. Counting a long interval as 0 would never expire anything on a ledger that is
merely slow; counting it as 1 s would drop a healthy gateway after every broker failover. The cost is
two empty entries a second while a producer's timeout is running and nothing else is written.

A close uses the earlier of the leader's append time and the writer's clock. With the append time
alone, one broker an hour ahead would have made the next hour of input late.

The batch table (up to 6 million answers) is not in the snapshot, which must fit one record. A starting
gateway rebuilds it from 11 minutes of entries. Gateways thus hold different old parts of it, so nothing
else in the fold may depend on it: whether a sequence is a restart or a retry is decided by the
committing gateway and written into the commit.

## What the tests found

`IngestFaultTest` checks every answer against the input log under crashes, pauses, stale folds, clock
steps, and lost, repeated and delayed appends. Its first 40 seeds passed; 47 of 3,000 failed, and after two
fixes none of the 3,000 did.

- Most failures that were read had the same rejections with another message. The message named the closing time,
  and a delayed first attempt lowered it. Messages now name no time.
- One was real. A gateway skipped the read barrier when no row was more than 60 s past the last append
  time it had seen, on the assumption that append times only grow. After the leader's clock stepped
  back, another gateway answered a row as `future`, and the stale one stored it on the retry. The barrier
  now starts at 30 s. A backward step of more than 30 s, together with a stale gateway and a repeated batch,
  could still do this, so the margin was a bet on a clock. The fold now keeps a time that never decreases, 30 s
  past the latest time that two clocks agreed on. Only rows up to it skip the barrier, and a first answer of `future`
  is given only if its limit is still at or after that time once the commit is folded; otherwise the answer is unknown.
  A gateway that has not folded the commit therefore has an earlier time, and takes the barrier. Making only the limit
  monotonic was not enough: clocks can step forward between admission and commit. A barrier for every request would
  have added a synced round trip to each acknowledgement.

A wrong guess about group commit: a request skipped the linger if no other request was appending. With
fast appends that is nearly always so, and 6,000 simulated requests at 500 a second wrote 5,839 ledger
entries. Now any overlap between admission and commit switches to batched appends, and the same test
stays under 600.

## A counted row in the rejected list

Two attempts at one batch can overlap a close. The second finds a row late and lists it, while the first still commits it. Both answers
were right, since the second waited for the seal, but the list was written before that.

Writing the list after the answer would lose it if the gateway died in between, because a repeat lists nothing. So an attempt with late rows
now waits until the ledger has closed their panes, and lists nothing if another attempt has committed by then. Its answer had to wait for that
close anyway. One case is left: a `future` row of a request that ended with 5xx stays listed, although a retry after the clock has passed it counts it.

## A late close and the 15 s

A window that closed more than 11 s after its end was given 13 s from its close before it was published as `unavailable`. A fault run, in which
the machine stalled for 14 s, closed one after 11.1 s, and it had no version for 19.5 s. The deadline now stays within 14.5 s of the end
whenever the close does.
