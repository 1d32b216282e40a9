# A source and a sink did not start on a distant Kafka with SASL

**Found by** the independent tester of the clients and connectors. With `SASL_SSL` and a round-trip time of 300 ms, neither started in 120 s. At 200 to 250 ms, the first three results took up to 61 s.

**Cause.** `socket.connection.setup.timeout.ms` was 500, and covers the TLS and SASL handshakes. Kafka doubles it after each failure, but an admin client's call expired first, and the next client started at 500 again.

**Fix.** With SASL, the clients of a source or sink start at the maximum of about 3 s, unless the properties file sets that timeout.

**Cost.** With SASL, a new connection to a frozen broker fails after about 3 s instead of 0.5 s. With that timeout, a round-trip time of 600 ms still failed, so it needs higher timeouts in the file.

**Test.** `SaslSetupTimeoutTest` checks the clients' properties, and failed before. On real processes at 300 ms, the first three results now take 22 s.
