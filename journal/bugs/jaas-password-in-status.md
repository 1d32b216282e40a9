# A JAAS syntax error published the Kafka password

Found by the independent tester of guards and limits.

## How it showed

Kafka's message quoted part of the password. It reached `source_error`, the gateway's log and the ledger.

## Cause

The JAAS text was first parsed when a client was created.

## Fix

`KafkaClientSettings` parses it when it reads any properties file, and refuses the start with a message of its own.

## Test

`KafkaClientSettingsTest.refusesInvalidJaasTextWithoutQuotingIt`.

## A secret on another property's line

An independent tester of the connectors appended `sasl.jaas.config` to a file without a final line break. The password became part of a path, which Kafka's error quoted into
the status, the logs and the ledger. A node now refuses a file in which a value that is not secret assigns a secret property, and names only the key
(`KafkaClientSettingsTest.refusesASecretOnTheLineOfAnotherProperty`).
