# One unknown schema ID stalled a source for minutes

**Found by** the independent tester of the clients and connectors. With a rate limit of 50 requests a second, or a second URL that never answers, the stall took over 9 minutes instead of 10 s.

**Cause.** The probe of the adjacent IDs takes 72 requests. Each waited 5 s for the silent URL, and one 429 made the ID count as new.

**Fix.** A probe omits a URL once it has failed. A request that gets 429 is repeated up to three times, 0.4 s apart.

**Rerun.** Results resumed after 12 s with the rate limit, 26 s with the silent URL, and still 32 s with 200 ms of latency, so the tester's script still fails. A shorter probe would reject the messages of a lagging registry.

**Cost.** A URL that always answers 429 delays the next one by 1.2 s. A limit with a longer period still makes the ID count as new, which waits and loses nothing.

**Test.** `SchemaRegistryTest.omitsAFailingUrlFromTheRestOfAProbe` and `finishesAProbeDespiteARateLimit`.
