package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.SinkFormat;
import java.util.UUID;

/** The sink of one job. An update of its topics gives another value. */
record Sink(UUID jobId, String jobName, KafkaEndpoint endpoint, SinkFormat format) {
  boolean isDefinedBy(JobPlan plan) {
    return endpoint.equals(plan.resultSink()) && format == plan.sinkFormat();
  }

  String formatTopics() {
    return String.join(",", endpoint.listTopics());
  }
}
