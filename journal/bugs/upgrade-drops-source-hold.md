# After an upgrade from 0.1.0, a busy topic held no window

**Found by** an independent tester of the upgrade with Kafka sources. A producer that paused for 18 s during the upgrade had its backlog rejected.

**Cause.** The old checkpoint has no write patterns, so the topic seemed never to have had a message, and followed the clock.

**Fix.** Every partition that 0.1.0 had read from starts as busy.

**Test.** `SourceWatermarkTest.holdsForAProducerThatPausesDuringAnUpgradeFromFormat1`.

**Cost.** After that upgrade, a partition that stays silent holds windows once for `idle_timeout`.
