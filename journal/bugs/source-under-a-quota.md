# A source read a backlog far below its Kafka quota

**Problem.** Under `consumer_byte_rate=500000`, a review measured 250 kB/s against 440 for `kcat`, and nothing in the status explained it.

**Cause.** A fetch asked for 8 MiB, which a broker caps at the quota of its whole window. It returns a fetch that exceeds the rest of that quota empty, with a throttle time.

**Fix.** Each throttled response divides the fetch size by four, down to 128 KiB. The size returns after 33 s without one. The status shows `hold_reason: throttled`.
A `source_error` was rejected, because it would make a job `degraded` that reads as fast as it may.

**Result.** One run read 43.4 MB in 91 s, or 477 kB/s, of which 5 MB were the quota's initial burst. Other divisors were not tried.
