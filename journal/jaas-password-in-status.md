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
