package dev.ridethrough.migration;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.migration.SourceLog.Range;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Selects the records of a log in Kafka, and refuses a log that cannot be continued safely. */
final class ImportPlanner {
  private final SourceLog source;
  private final EndpointSettings endpoints;

  /** {@code endpoints} are the settings that the new gateways will have. */
  ImportPlanner(SourceLog source, EndpointSettings endpoints) {
    this.source = source;
    this.endpoints = endpoints;
  }

  /**
   * Omits the topics of deleted jobs. Each refusal is a {@link ConfigurationException}.
   *
   * @param gatewayCheck gets the gateways' addresses first, since a ledger that is being written
   *     would seem to lack its latest commits
   */
  ImportPlan createPlan(Consumer<List<String>> gatewayCheck) {
    List<Range> controlRanges = source.listRanges(Topics.CONTROL.topic());
    if (controlRanges.isEmpty()) {
      throw new ConfigurationException(
          "this Kafka has no topic=%s, so it holds no log".formatted(Topics.CONTROL.topic()));
    }

    ControlScan control = ControlScan.scanTopic(source, controlRanges.getFirst());
    ClusterState cluster = control.cluster();

    List<String> gatewayAddresses =
        cluster.listNodes().stream()
            .map(NodeState::identity)
            .filter(node -> node.role() == NodeIdentity.Role.GATEWAY)
            .map(node -> URI.create(node.url()).getRawAuthority())
            .toList();
    gatewayCheck.accept(gatewayAddresses);

    List<Range> orderedRanges = new ArrayList<>(List.of(control.range()));
    List<Range> inputRanges = new ArrayList<>();
    for (JobState job : cluster.listJobs()) {
      checkEndpoint(job, job.getPlan().source().kafka());
      checkEndpoint(job, job.getPlan().resultSink());
      List<Range> inputs =
          requireRanges(
              job, Topics.getInput(job.getId(), 0), job.getPlan().layout().logPartitionCount());
      Range ledger = requireRanges(job, Topics.getLedger(job.getId()), 1).getFirst();
      if (LedgerCheck.checkLedger(source, job, ledger, inputs).needsInputUpgrade()) {
        orderedRanges.addAll(inputs);
      }
      inputRanges.addAll(inputs);
      orderedRanges.add(ledger);
      orderedRanges.addAll(requireRanges(job, Topics.getResults(job.getId()), 1));
      orderedRanges.addAll(requireRanges(job, Topics.getRejected(job.getId()), 1));
    }

    return new ImportPlan(orderedRanges, inputRanges, gatewayAddresses);
  }

  /** Without servers, a source or sink has used the Kafka of the log until now. */
  private void checkEndpoint(JobState job, @Nullable KafkaEndpoint endpoint) {
    try {
      if (endpoint != null) {
        endpoints.chooseSettings(endpoint);
      }
    } catch (ConfigurationException cause) {
      throw new ConfigurationException(
          ("job=%s names no Kafka servers for topic=%s; give this command and the new gateways an"
                  + " --external-kafka-config file with bootstrap.servers and"
                  + " ridethrough.default=true")
              .formatted(job.getPlan().name(), endpoint.topic()),
          cause);
    }
  }

  private List<Range> requireRanges(JobState job, LogPartition firstPartition, int partitionCount) {
    List<Range> ranges = source.listRanges(firstPartition.topic());
    if (ranges.size() < partitionCount) {
      throw LedgerCheck.createRefusal(
          job,
          "topic=%s has %d partitions in Kafka, expected %d"
              .formatted(firstPartition.topic(), ranges.size(), partitionCount));
    }
    return ranges.subList(0, partitionCount);
  }
}
