# Failure detection and restart, far faster than Flink's defaults, which follow each value.
heartbeat.interval: 200 ms # 10 s
heartbeat.timeout: 1 s # 50 s
heartbeat.rpc-failure-threshold: 1 # 2
restart-strategy.type: fixed-delay # exponential-delay
restart-strategy.fixed-delay.delay: 100 ms # 1 s
restart-strategy.fixed-delay.attempts: 1000 # 1
slotmanager.requirement-check.delay: 10 ms # 50 ms
