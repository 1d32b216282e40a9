# After an update replaced the summed column, every new message was rejected

**Found by** an independent tester of the Kafka connectors. An update added `joules` and discarded the only query of `wh`. Messages with only `joules` were then `invalid`, in Avro and in JSON.

**Cause.** The check for a message that lacks every aggregated column looked only at the submitted queries.

**Fix.** A message is invalid only if it fails that check for the queries before and after every update. So an update never makes a valid message invalid. A JSON key that
resembles a column is no evidence of a renaming once an update has stopped aggregating that column.

**Test.** `ReplacedColumnTest`.
