# When a block store counts as a copy

**Problem.** An entry is on f + 1 stores. The log gave up f silent stores if the others answered, although one of those could have [lost its disk](bugs/empty-store-hides-only-copy.md).

| option | verdict |
| --- | --- |
| Record in Raft that a store started empty | Misses an old disk, which looks intact. |
| Record each store's progress in Raft, every second | Misses the last second, and needs a record that survives the deletion of segments. |
| Distrust every restarted store | Safe, but after two process crashes nothing would be ready until the third broker returned, although Raft resumes. |
| Distrust a restarted store unless a witness in `/dev/shm` matches its disk | **Chosen.** It is the voters' rule, and needs no stored state. |

A store is `CURRENT`, `UNVERIFIED` (no witness) or `DAMAGED` (a new directory, a witness that is ahead of the disk, or a bad checksum). Silent stores may hide an entry if they,
the damaged stores and one for all unverified ones exceed f. A store becomes current when it has copied from peers that pass that rule.

Two cases needed more:

- **A new broker** has an empty disk, but has lost nothing. With the rule alone, it could not have replaced a dead broker. The leader now registers it only once its store has seen that it has no partition.
- **Three brokers, one dead for long.** Without a spare, the dead one stayed in every partition, so any later reboot would have waited for it. It now becomes an earlier store after 2 minutes,
  and is released 20 s later like any other. Assignments are replayed from the log, so this starts with a new command, `RecordThirdVoter`.

**What it costs.** If all machines reboot and one without a vote stays down, its partitions have `brokers_down` until it is started, on any disk, or removed. They used to recover after 2 minutes, without proof.
