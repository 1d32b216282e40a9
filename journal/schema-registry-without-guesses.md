# Schema IDs: contexts, GUIDs, rules and unknown IDs

Checked against the source of Confluent's Schema Registry at b77c38378e8. Only mocks were run.

## Contexts

An ID is unique only within a context. A request without a subject gets the default context's schema, and one with exchanged fields gave
an exact sum of 47,110 instead of 50.

Sending `subject=TOPIC-value`, as Confluent's deserializer does, is not enough. If no context has the ID under that subject,
`getSchemaKeyUsingContexts` falls back to the default context, so another naming strategy or a renamed mirror topic still gets the wrong schema.
So if the response does not name our subject, and `/contexts` lists several, `/schemas/ids/ID/versions` must name it. Otherwise the partition
pauses until the job sets `source.kafka.subject`. So it does after 401 or 403 for `/contexts`. A registry that refuses that route by another status or by closing four connections in a row, counts as having one context, since pausing there
would stop every source on a registry without that route. References are qualified with their parent's context.

## Unknown IDs

| Option | Verdict |
| --- | --- |
| Reject after 10 s, or after 10 minutes if probes of up to 74 adjacent IDs suggest a lag | Removed. A longer lag lost valid messages, and IDs ascend only within a context. |
| Ask for the highest ID with `fetchMaxId` | A lagging replica reports its own. |
| Pause until the ID appears, or the job is updated to `unknown_schema: reject` | Chosen. A lag and a stray ID give the same responses, so only the operator can tell. |

## Other findings

- A message may name its schema by a GUID, after the byte 1 or in the last header `__value_schema_id`. The header also holds Protobuf's message indexes.
- A rule set can encrypt fields or the payload. Pausing at every rule would stop jobs that never read the encrypted field, so a field rule
  pauses only if a tagged field may have the name of a declared column.
- `Retry-After` in seconds is followed, up to 5 minutes. After a 401 the credentials are read again from their file. No OAuth flow is implemented.
