# Mergers without backups

## Problem

A window's result waits for every partition. A merger that dies with a rack must not delay it, and
a partial that is sent twice, by a retry, a zombie or a successor, must count once.

## Options

| option | cost |
| --- | --- |
| Send every partial to the merger and to its standby | Doubles the largest burst in the system at every close. The partial can still be in flight when the rack dies, so a second path is needed anyway. |
| Hold one partial for each input and merge at the end | After a ten-minute outage a merger would hold 60 windows times 48 partials, and all merging would sit on the critical path. |
| **Senders keep their partials; the merger adds exact ones at once** | Chosen. A failover sends the unfinished windows again. |

## Decision

Each input has a set of windows for which its exact partial has been added. Anything for a window in
that set is dropped, which makes duplicates harmless. Approximate partials are held apart and merged
onto a copy. An acknowledgement counts only for the assignment epoch that the sender used, so a new
merger gets everything again without asking.

A merger is created by the first delivery to it. Requiring the receiver to know its assignment first
would lose the first delivery after most failovers, since the sender may fold the control topic a few
milliseconds earlier, and the retry takes a second.

Progress goes through the control topic as sets of finished windows, not as a single floor. After an
outage the live windows finish while the backlog does not, and with a floor every sender would keep
all their partials until replay ended.

A first idea for bounding the senders' memory was to drop kept partials and recompute them by replay.
That breaks with sliding windows: a pane that is read again would be added twice to the windows that
still hold it. Instead, a worker that keeps more than 64 MiB of partials reads only what the oldest
unfinished window needs. We believed that this could not deadlock, and that the live input of a live job
should never pause. A review of the code showed both to be wrong, and `RetainedPartialsTest` repeats each case:

- Partials grow during a seal, so a scan tended to pause in the middle of one. Replay waits until no scan
  is sealing, so a backfill whose oldest window needed replay stopped for good. A scan now completes its seal.
  The simulation's jobs are too small to reach the limit.
- A live job whose windows could not finish, such as windows too large for the root's heap, kept partials
  until its workers ran out of memory. Its live input now pauses at a third of the heap. The first limit is
  at most an eighth of the heap, so that replay pauses well before that.
