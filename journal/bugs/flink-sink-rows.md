# A Kafka table of a script got other messages than in Flink

**Found by** a model that compared scripts with Flink.

**Symptom.** Each row was written twice, so sums doubled. A `TIMESTAMP` had ISO text, and an `upsert-kafka` key was not the `PRIMARY KEY`.

**Cause.** Scripts used `format: rows`, which writes every version.

**Fix.** A new script has `format: final_rows`: only final versions, with the local timestamps of Flink's `json` format. `upsert-kafka`, `key.fields`, ISO timestamps and `TIMESTAMP_LTZ` columns are refused, unless the script sets `rows`. A running job keeps `rows`. Writing the first exact version instead would be as early as Flink, but the sink may skip that version, and the topic would disagree with the final result.

**Test.** `KafkaSinkContentIT.writesEachFinalRowOfAScriptOnceWithFlinksTimestamps`, `SinkUpdateTest`. The reproduction script now ends at the refusal of its `upsert-kafka` table.

**Cost.** A row arrives `allowed_lateness` after its window closes.
