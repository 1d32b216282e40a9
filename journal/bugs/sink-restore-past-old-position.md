# A sink continued after a restored log had passed its old position

**Found by** the model that fixed [two other unnoticed restores](sink-unnoticed-restores.md), as the rest of that bug.
A backup of 0.1.0 or 37541fa was restored, and its results topic grew past the sink's position while Kafka was unreachable. The sink continued, and its topic kept discarded results.

**Cause.** Those releases stored a position without a time, so it looked like a version of the restored log.

| option | verdict |
| --- | --- |
| Store the log's length at the upgrade | It needs a new record, and misses a log that grew under the old release after the restore. |
| Compare only the position's version and window with the log | The same input, loaded again with other values, gives the same versions. |
| **Also compare the position's message with the log** | Chosen. It stores nothing. |

**Fix.** Both releases stored a position only with a message, and as that message's version and window. Until the log has a reservation, a session reads the topic backwards to the message at the latest position.
`LegacyMessage` requires that the log has that window, unless it may have expired. An exact message must have the log's `closed_at`, which a close after a restore does not repeat, and a final one also its version.
An inexact message is contradicted by an earlier version that the log published over a minute after the message's timestamp.

**Cost.** The first session after an upgrade from those releases reads the last 128 messages of each partition, and more until it finds the message.

**Second fix.** The sink still continued if Kafka had deleted that message, or if it was inexact. An upgrade without a restore looks the same, but need not continue by itself.
The session now reads back to the query's last exact message, which must be one of this log. The inexact ones after it do no harm if the log has their windows, and no exact version between them, since exact versions then follow.
Otherwise the sink stops, and the reset of its group accepts the risk, as [without other evidence](sink-without-evidence.md).

**Cost of that.** An upgrade from those releases needs the reset if Kafka has deleted the last exact message, or the sink has written none.

**Third fix.** A window that the log had finished and expired still counted as a match, although the old release may have written it again after a restore. Such a message now confirms nothing, so the sink stops with the same error.
The cost is that reset for a job whose last written result expired before the upgrade, as after a day without input.

**Limit.** If the old release itself continued after a restore, nothing shows that.

**Tests.** `RestoredSinkTest`, `SinkTopicTest`.
