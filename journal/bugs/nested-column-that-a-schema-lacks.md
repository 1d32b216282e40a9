# A renamed field inside an array turned NULL unnoticed

**Found by** a model that tested the Kafka connectors. An Avro schema renamed the field of the column `phases.0.kw`. Its messages counted with NULL, whereas the same JSON is rejected.

**Cause.** Every column below an array or map counted as present. The branches of a union shared their columns.

**Fix.** The Avro and Protobuf readers compile the item's type for each declared path in advance. A union checks the branch that a message has.

**Test.** `NestedColumnAbsenceTest`.
