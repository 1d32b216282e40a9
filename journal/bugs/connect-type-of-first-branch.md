# The Connect type of a JSON Schema's first branch applied to all branches

**Found by** a model that tested the connectors, from the code. Unit tests then showed it: microseconds of a second branch were read as milliseconds and rejected, and a plain integer or text beside a date or a decimal was read as that type, without an error.

**Cause.** `ConnectTypes` returned the first type that it found for a column's path.

**Fix.** It collects the types of all branches. If they read a value differently, `JsonSchemaMatcher` excludes the branches that the record cannot match, by `type`, `const`, `enum`, `required` and `additionalProperties`. If the rest still differ, the record is rejected as invalid.

| option | verdict |
| --- | --- |
| Reject every value whose branches differ. | It would reject all such records of a topic with several event types. |
| Validate each record with a JSON Schema library. | A dependency, and Connect's Base64 decimals, declared as numbers, would match no branch. |
| **Exclude branches, and only for a value whose branches differ.** | Chosen. Only such a record is parsed again. |

**Tests.** Seven cases of `ConnectTypesTest` failed before.
