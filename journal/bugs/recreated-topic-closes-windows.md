# A topic that was created again held no window

**Found by** an independent tester of the Kafka connectors. A producer paused for 15 s while its topic was deleted and created again, and 300 of its 640 messages were `late`.

**Cause.** The new topic's partitions had never had a message, and such a topic follows the clock at once.

**Fix.** Each partition inherits the write pattern of its predecessor, and its silence starts at 0.

**Test.** `SourceWatermarkTest.holdsForThePausedProducerOfARecreatedTopic`.

**Cost.** A partition that was busy and stays empty in the new topic holds windows for `idle_timeout`.
