# A SASL source waited for one bootstrap server

**Found by** the independent tester of the clients and connectors. One of three Kafka brokers was down, and the gateways lost their connections
for 3 s. In both runs, 7 of 8 jobs read nothing until that broker returned. With PLAINTEXT all went on.

**Cause.** `SourceSupervisor.createReader` gives a SASL client only the server that it has verified. A client that reaches no broker starts again from its bootstrap servers,
and a reader without metadata was never replaced.

**Fix.** After 5 s without metadata, a SASL reader probes its server again. If that fails, the next reader selects among all servers.

**Rejected.** Replacing every reader after 5 s without metadata would never let one start on a link where the handshakes take longer.

**The same mistake.** With Kafka as the log, a `LogFetcher` kept the servers that were live when it created its client. After 5 s without metadata it now creates another client, if other servers are live.
A sink also has one server, but its timeouts end the session, and the next one selects again.

**Tests.** `KafkaSaslIT` and `LogFetcherTest`. With three real brokers, the source had read nothing after 50 s before the fix. After it, results resumed in 11 s, and the sink had caught up in 50 s.

**Cost.** One probe every 5 s while a SASL source has no metadata.
