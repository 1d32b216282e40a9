# A repeated submission returns before the source has started (open)

Found by the independent tester of the clients and connectors. With `start: latest` and 100 ms of Kafka latency, the gateway was killed during
`job submit`. The command succeeded, and exact results counted 83 and 86 of the 100 messages produced afterwards.

The client takes the retry's 409 for success, but `JobRoutes.submitJob` waits for the source's start only before a 201.
