# A sink on a TLS or HTTP port ended every gateway

Found by the independent tester of guards and limits.

## How it showed

Each gateway that took over the sink exited with `OutOfMemoryError`.

## Cause

Kafka's clients allocate whatever size the first four bytes of a reply give.

## Fix

`ProtocolProbe` asks the bootstrap servers for their API versions with a 64 KiB limit. The clients get only a server that has answered.

## Test

`KafkaSinkIT.reportsAServerOfAnotherProtocol`.

## Rejected options and cost

The stock producer and admin client have no setting for that limit. The addresses that a real broker advertises are not probed. A session starts one round trip later.
