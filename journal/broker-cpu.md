# The brokers' CPU

## Problem

Three brokers took 101 ns a reading at 8M readings/s, against a floor of 18, and about 200 at 2M/s, where messages dominate. **The floor is not reached.**

All figures are nanoseconds a reading over three brokers, from one run of `gridwell` each on 8 cores of a busy shared VM, at an age of about a minute, with the log in memory.
They are the threads' scheduler times. A sampling profiler shows only half of the writer's, probably because one long system call takes one sample.

| thread | 2M/s, 592eae4a | 2M/s, after | 8M/s, 592eae4a | 8M/s, after | floor at 8M/s |
| --- | --- | --- | --- | --- | --- |
| store loop | 55 | 39 | 50 | 35 | 10 |
| segment writer | 31 | 28 | 23 | 28 | 6.5 |
| Raft loop and journal | 50 | 45 | 28 | 15 | 1.3 |
| scrub | 7 | 7 | 2 | 2 | |
| collector | 10 | 10 | 4 | 3 | 0 |
| compilers | 37 | 34 | 8 | 7 | 0 |
| HTTP, for the benchmark's scrapes | 7 | 9 | 2 | 2 | |
| all | 200 | 174 | 118 | 92 | 18 |

The old run at 8M/s had high compiler thresholds, so it overstates the gain, and most of all Raft's. The two changes below ran together, but on separate threads, except for the store loop's timers.

## Direct buffers

A store zeroed a heap array for each frame, and copied the frame into it, out of it for the file, and out of it for each push. [Pooling alone gains nothing](copies-of-a-reading.md), so the copies had to go.
The kernel now reads a frame into a pooled direct buffer, and writes files and sockets from it. Replay and repair read into the same pool, and a gateway builds one buffer for all stores.
At 8M/s, 17 ns of zeroing and copying left the store loop, and the kernel's read rose from 7 to 11, since it now takes the cache misses.

| option | verdict |
| --- | --- |
| Netty's pooled allocator | Not built. Frames of up to 3 MB would create and free its 4 MB chunks, and `broker` has no other use for Netty. |
| A ring buffer | Not built. One lingering push would block it, and it is always cold. |
| No reference counts: copy each push to the heap | Not built. It would add a copy of a third of the bytes. |
| Four size classes of at most 32 buffers, and the heap beyond that | Chosen. A frozen reader can pin the pool, but then only costs copies. Each use has its own `SharedBuffer`, so slicing one after its release throws. |

The writer gained nothing. Its cost is the kernel's allocation of pages: a script wrote growing files at 0.62 to 0.76 ns a byte, with one `writev` or aligned 256 KB writes, in memory or on ext4.

## Wake-ups

A leader sent its whole report every 35 ms, and both loops polled every 20 ms. A heartbeat is now 27 bytes, an append request replaces it, and the loops sleep until a timer is due.
At 2M/s, wake-ups a second fell only from 562 to 519 in Raft, and from 297 to 233 in the stores. We had expected twice that; under load, messages cause most of them.

Counted at 2M/s: 48 Raft entries a second, of which 37 are ledger commits and 11 are reads. Each wakes a follower three times and the leader about five times, at about 0.15 ms each.

## What remains

| stage | now, 8M/s | what would close the gap |
| --- | --- | --- |
| file writes | 28 | Reused files halve it, but a run's first long window has none. `O_DIRECT` takes 2 ns, but any store may have to serve a replay, which would then read the device. |
| socket reads and writes | 18 | Only fewer bytes. These are the kernel's copies on loopback. |
| checksum | 5.6 | It stays: it is the only check between a gateway's memory and an acknowledgement. Checking each chunk as it arrives might save 3. |
| Raft | 15 | Fewer ledger commits. Two protocol changes were not built, at an estimated 7 ns each at 2M/s: fetches that stay open after a reply, and a commit notice that waits for the next entry. The second delays readers at followers by up to 35 ms. |
| ZGC's director, 100 wake-ups a second in each broker | 1.5, and 6 at 2M/s | G1, whose pauses [can start an election](broker-process.md#collector). Not measured again. |
