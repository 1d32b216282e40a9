# A SASL source waits for one bootstrap server (open)

Found by the independent tester of the clients and connectors. One of three Kafka brokers was down, and the gateways lost their connections
for 3 s. In both runs, 7 of 8 jobs read nothing until that broker returned. With PLAINTEXT all went on.

`SourceSupervisor.createReader` gives a SASL client only the server that it has verified, and a reader without metadata is never replaced.
