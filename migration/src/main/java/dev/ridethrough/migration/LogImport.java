package dev.ridethrough.migration;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.migration.SourceLog.Range;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.Endpoint;
import dev.ridethrough.runtime.kafka.EndpointSettings;
import dev.ridethrough.runtime.kafka.KafkaClientSettings;
import dev.ridethrough.runtime.node.NodeConfig;
import dev.ridethrough.runtime.node.NodeRuntime;
import dev.ridethrough.runtime.node.ServerProbe;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies the log that an earlier release kept in a Kafka cluster to empty brokers. See {@code
 * journal/log-import.md}.
 *
 * <p>It stores its plan in {@link Topics#IMPORT_START}, copies the records, and creates {@link
 * Topics#IMPORT_END}. No gateway or worker uses the log in between. Every step is idempotent, and
 * none deletes a record, so an import may be repeated at any time, also concurrently.
 */
public final class LogImport {
  private static final int FORMAT_VERSION = 1;
  private static final Duration RETRY_TIMEOUT = Duration.ofMinutes(1);
  private static final String RESTART_REMEDY =
      "stop all nodes of the earlier release, and import again into empty brokers";

  /**
   * A record of {@link Topics#IMPORT_START}, with one field. Only the first record's plan counts.
   */
  record Entry(@Nullable ImportPlan plan, @Nullable InputProgress progress) {}

  /** The block stores hold the records of {@code partition} before {@code endOffset}. */
  record InputProgress(LogPartition partition, long endOffset) {}

  /** What this process can tell of a gateway of the earlier release. */
  enum GatewayState {
    RUNNING,
    STOPPED,
    UNKNOWN
  }

  private final SourceLog source;
  private final TargetLog target;
  private final EndpointSettings endpoints;
  private final Function<String, GatewayState> gatewayProbe;

  LogImport(
      SourceLog source,
      TargetLog target,
      EndpointSettings endpoints,
      Function<String, GatewayState> gatewayProbe) {
    this.source = source;
    this.target = target;
    this.endpoints = endpoints;
    this.gatewayProbe = gatewayProbe;
  }

  /**
   * Returns once the import is complete, or throws {@link ConfigurationException}.
   *
   * @param config names the brokers, and the address at which they reach this process
   * @param endpoints the settings of sources and sinks that the new gateways will have
   * @param stoppedGateways the old gateways that the operator states to be stopped
   */
  public static void importLog(
      NodeConfig config,
      KafkaClientSettings kafka,
      EndpointSettings endpoints,
      List<Endpoint> stoppedGateways) {
    try (KafkaSourceLog source = new KafkaSourceLog(kafka);
        NodeRuntime runtime = new NodeRuntime(config, NodeIdentity.Role.GATEWAY)) {
      runtime.startAgent(() -> 0);
      new LogImport(
              source,
              new TargetLog(runtime, RETRY_TIMEOUT),
              endpoints,
              address -> probeGateway(config, Endpoint.parseEndpoint(address), stoppedGateways))
          .runImport();
    } catch (FormatException cause) {
      throw new ConfigurationException(
          "the log has an invalid record: " + cause.getMessage(), cause);
    }
  }

  void runImport() {
    List<String> topics = target.listTopics();
    if (!topics.contains(Topics.IMPORT_START.topic())
        || target.readValues(Topics.IMPORT_START).isEmpty()) {
      storePlan();
    }
    List<Entry> entries =
        target.readValues(Topics.IMPORT_START).stream()
            .map(value -> JsonCodec.decodeValue(FORMAT_VERSION, value, Entry.class))
            .toList();
    ImportPlan plan = Objects.requireNonNull(entries.getFirst().plan());

    if (topics.contains(Topics.IMPORT_END)) {
      plan.requireUnchanged(
          source, "the completed import lacks what was written to Kafka after it");
      return;
    }
    requireStopped(plan, RESTART_REMEDY);
    copyRecords(plan, entries);
    requireStopped(plan, RESTART_REMEDY);
    target.createTopic(Topics.IMPORT_END, 1);
  }

  private void storePlan() {
    requireEmptyTarget();
    ImportPlan plan = new ImportPlanner(source, endpoints).createPlan(this::requireGatewaysStopped);
    requireStopped(plan, "stop all nodes of the earlier release, and repeat the import");
    target.createTopic(Topics.IMPORT_START.topic(), 1);
    // A node that started before that topic existed does not wait.
    requireEmptyTarget();
    appendEntry(new Entry(plan, null));
  }

  private void requireEmptyTarget() {
    if (target.listTopics().contains(Topics.CONTROL.topic())) {
      throw new ConfigurationException(
          "a gateway or worker has already used these brokers; import into new brokers, and start"
              + " the other nodes afterwards");
    }
  }

  private void requireStopped(ImportPlan plan, String remedy) {
    requireGatewaysStopped(plan.gatewayAddresses());
    plan.requireUnchanged(source, remedy);
  }

  /** An idle gateway moves no offset, but would acknowledge records that the copy lacks. */
  private void requireGatewaysStopped(List<String> addresses) {
    List<String> unknownAddresses = new ArrayList<>();
    for (String address : addresses) {
      switch (gatewayProbe.apply(address)) {
        case RUNNING ->
            throw new ConfigurationException(
                "the gateway at %s is running; stop all gateways and workers, and repeat the import"
                    .formatted(address));
        case UNKNOWN -> unknownAddresses.add(address);
        case STOPPED -> {}
      }
    }
    if (!unknownAddresses.isEmpty()) {
      throw new ConfigurationException(
          ("this machine cannot tell whether the gateways at %1$s run, and the copy would lack what"
               + " they acknowledge; stop them, and repeat the import with --stopped-gateways %1$s")
              .formatted(String.join(",", unknownAddresses)));
    }
  }

  private void copyRecords(ImportPlan plan, List<Entry> entries) {
    Map<LogPartition, Long> inputOffsets =
        entries.stream()
            .flatMap(entry -> Stream.ofNullable(entry.progress()))
            .collect(
                Collectors.toMap(InputProgress::partition, InputProgress::endOffset, Math::max));
    plan.inputRanges().stream()
        .collect(Collectors.toMap(range -> range.partition().topic(), _ -> 1, Integer::sum))
        .forEach(target::createTopic);

    TargetLog.copyConcurrently(plan.orderedRanges(), this::copyOrderedRecords);
    TargetLog.copyConcurrently(
        plan.inputRanges(),
        range ->
            copyInput(
                range.withStartOffset(
                    inputOffsets.getOrDefault(range.partition(), range.startOffset()))));
  }

  private LogPartition copyOrderedRecords(Range range) {
    LogPartition partition = range.partition();
    target.createTopic(TargetLog.getOrderedTopic(partition), 1);
    long nextOffset = target.importEndOffset(partition, range.startOffset());
    source.readRecords(
        range.withStartOffset(nextOffset), records -> target.importRecords(partition, records));
    return partition;
  }

  /** The stores keep every copy, so without the progress, repetitions would fill the job's log. */
  private LogPartition copyInput(Range range) {
    LogPartition partition = range.partition();
    source.readRecords(
        range,
        records -> {
          target.appendLabeledInput(partition, records);
          appendEntry(
              new Entry(null, new InputProgress(partition, records.getLast().offset() + 1)));
        });
    return partition;
  }

  private void appendEntry(Entry entry) {
    target.appendRecord(Topics.IMPORT_START, JsonCodec.encodeValue(FORMAT_VERSION, entry));
  }

  /** A new broker may have taken the port of a former gateway. */
  static GatewayState probeGateway(
      NodeConfig config, Endpoint gateway, List<Endpoint> stoppedGateways) {
    if (Endpoint.parseEndpoints(config.bootstrapServers()).contains(gateway)) {
      return GatewayState.STOPPED;
    }
    return switch (ServerProbe.detectProtocol(gateway, config.credentials())) {
      case HTTP -> GatewayState.RUNNING;
      case NONE, KAFKA -> GatewayState.STOPPED;
      case UNKNOWN ->
          stoppedGateways.contains(gateway) ? GatewayState.STOPPED : GatewayState.UNKNOWN;
    };
  }
}
