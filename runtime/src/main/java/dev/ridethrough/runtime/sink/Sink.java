package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.plan.KafkaEndpoint;
import java.util.UUID;

/** The sink of one job. An update of its topic gives another value. */
record Sink(UUID jobId, String jobName, KafkaEndpoint endpoint) {}
