# A slow alternate was sent each partial 16 times

**Found by** a run with 600 workers. It ran out of direct memory.

**Cause.** An outbox remembered one alternate, and overloaded alternates take turns in being responsive.

**Fix.** It remembers each alternate's copy and response.

**Test.** `OutboxEntryTest`.
