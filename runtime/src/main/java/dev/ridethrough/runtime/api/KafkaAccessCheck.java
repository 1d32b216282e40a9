package dev.ridethrough.runtime.api;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Limits a token with a prefix to the topics with that prefix, on the servers that the gateways are
 * configured for. All jobs use the gateways' Kafka credentials and network.
 */
record KafkaAccessCheck(EndpointSettings settings) {
  /** What an endpoint reads or writes. {@code key} is its path in the job file. */
  private record Access(
      String key, String topic, @Nullable String servers, @Nullable String registryUrls) {}

  /** An update may keep what {@code currentPlan} has, which an operator may have submitted. */
  void checkPlan(Principal principal, JobPlan plan, @Nullable JobPlan currentPlan) {
    if (principal.jobPrefix().isEmpty()) {
      return;
    }
    List<Access> accesses = listAccesses(plan);
    if (currentPlan != null) {
      accesses.removeAll(listAccesses(currentPlan));
    }
    for (Access access : accesses) {
      if (!access.topic.startsWith(principal.jobPrefix())) {
        throw createRefusal(
            principal,
            "topics whose names start with '%s', but %s has topic=%s"
                .formatted(principal.jobPrefix(), access.key, access.topic));
      }
      if (access.servers != null && !settings.isConfiguredCluster(access.servers)) {
        throw createRefusal(principal, describeHosts(access, "bootstrap_servers", access.servers));
      }
      if (access.registryUrls != null && !settings.isConfiguredRegistry(access.registryUrls)) {
        throw createRefusal(
            principal, describeHosts(access, "schema_registry", access.registryUrls));
      }
    }
  }

  private static List<Access> listAccesses(JobPlan plan) {
    List<Access> accesses = new ArrayList<>();
    addAccesses(accesses, "source.kafka", plan.source().kafka());
    addAccesses(accesses, "results.kafka", plan.resultSink());
    plan.tables()
        .forEach(
            table ->
                addAccesses(accesses, "tables.%s.kafka".formatted(table.name()), table.kafka()));
    return accesses;
  }

  private static void addAccesses(
      List<Access> accesses, String key, @Nullable KafkaEndpoint endpoint) {
    if (endpoint != null) {
      for (String topic : endpoint.listTopics()) {
        accesses.add(
            new Access(key, topic, endpoint.bootstrapServers(), endpoint.schemaRegistry()));
      }
    }
  }

  private static String describeHosts(Access access, String settingName, String value) {
    return "the servers in the gateways' --external-kafka-config files, but %s has %s=%s"
        .formatted(access.key, settingName, value);
  }

  private static ServingException createRefusal(Principal principal, String detail) {
    return new ServingException(
        ErrorCode.PERMISSION_DENIED,
        "token=%s permits only %s".formatted(principal.tokenName(), detail));
  }
}
