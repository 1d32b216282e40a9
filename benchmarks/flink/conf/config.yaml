# Settings of every Flink run. FlinkCluster appends ports, memory sizes and the checkpoint directory.
jobmanager.rpc.address: 127.0.0.1
jobmanager.bind-host: 127.0.0.1
taskmanager.host: 127.0.0.1
taskmanager.bind-host: 127.0.0.1
rest.address: 127.0.0.1
rest.bind-address: 127.0.0.1
execution.target: remote
parallelism.default: 8
pipeline.object-reuse: true
taskmanager.memory.task.off-heap.size: 256m
taskmanager.memory.framework.heap.size: 256m
taskmanager.memory.framework.off-heap.size: 256m
taskmanager.memory.network.min: 256m
taskmanager.memory.network.max: 256m
taskmanager.memory.jvm-metaspace.size: 256m
taskmanager.memory.jvm-overhead.min: 256m
taskmanager.memory.jvm-overhead.max: 256m
state.backend.type: hashmap
execution.checkpointing.interval: 3 s
web.refresh-interval: 100
pekko.ask.timeout: 120 s
