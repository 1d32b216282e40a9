# A full collection of the SQL job's heap takes many seconds, and must not look like a failure.
heartbeat.timeout: 120 s
restart-strategy.type: none
