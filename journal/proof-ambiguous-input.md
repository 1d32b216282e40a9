# Wrong input that equals valid input

These remain of the [input rules](single-record-input-rules.md). In each, the bytes equal those of input that the manual promises to accept. Refusing both is possible, but breaks that promise.
The first three cases [have since been fixed](bugs/ambiguous-input-of-earlier-jobs.md) in that way.

## Day numbers that are whole seconds

`46000` is the spreadsheet serial of 2025-12-09, and 46 s after the epoch. A record's validity may not depend on its neighbours, since a retry or a Kafka fetch can have others.
So one record with `46000` gets one outcome. Whole seconds from 0 on are the usual test data. A producer of day numbers is rejected on 999 of 1,000 days, so it cannot go unnoticed for long.

## A misspelled key after an update

An update adds a query over `voltage`. A record has `volts`, which is undeclared, and no `voltage`.

1. Its producer predates the update, and `volts` is a field that the job has always ignored. The record must still count in the earlier queries.
2. Its producer misspelled `voltage`.

The records are equal, so the second counts too, with NULL.

## Jobs of earlier releases

A job of commit 9f0999b9 gets `{"meter": 7, "firmware": "2.1", "ts": ...}`, without its column `energy`.

1. The meter sends no energy in this kind of message. That release's manual promises NULL.
2. The producer has renamed `energy` to `firmware`.

A new job rejects both, unless `source.optional_columns` lists `energy`. The old job could not have listed it, because its release lacks the setting. Its Kafka source resumes with the first gateway, before any update,
and a Kafka producer never learns of a rejection. So applying the new rule at the upgrade would reject every such valid record, to catch a misspelling that the old heuristics miss. The next `job update` switches the rule, and can list the column in the same step.

The same holds for a number that may be a date, a zone literal such as `'UTC (server)'`, and Debezium's timestamps without `time_zone`: the released manual gives them a meaning, and the settings that would confirm it cannot be updated.
Like the first two sections, this is a choice of compatibility, and not a proof that no rule could reject the wrong input.

## Hidden contexts

A registry without contexts answers 404 for `/contexts`, or its proxy closes the connection. It serves ID 1 under any subject, and the source must read it.
A registry with contexts, behind a proxy that does the same, gives the same responses, with the default context's schema for ID 1.

## Independent check by a model

The first two hold only as choices of compatibility, since rejecting both records would lose nothing silently. No setting makes an added column required.

The third holds for a lasting 404 from a registry whose responses name no subject. At a893ae76, `SchemaFetcher.mayHaveSeveralContexts` accepts more than that:

- One broken connection counts as "no contexts", although a retry would tell a transient failure from a proxy.
- So does a 404, even if the schema's response names a subject, which implies that the registry has the route.
- If the response names no subject, references are then resolved in the default context, also for `TOPIC-value`.

The first two are fixed. A request already had four attempts, and is now repeated after a successful one for the schema. The third is in the fault model's row, although `/schemas/ids/N/versions` might reveal the context.
