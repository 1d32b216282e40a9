package dev.ridethrough.verification.run;

import dev.ridethrough.verification.cluster.Node;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The placement and recoveries in the response to {@code GET /v1/jobs/{job}}. */
public record JobStatus(JsonNode json) {
  /**
   * Returns whether all recoveries and moves have ended, and {@code workers} share the partitions.
   */
  public boolean isSettled(List<Node> workers) {
    long fairShare =
        streamPartitions().count() / workers.stream().mapToInt(Node::threadCount).sum();
    return hasAllStandbys()
        && hasEndedRecoveries()
        && workers.stream()
            .allMatch(
                worker ->
                    countPartitions(List.of(worker)) >= (fairShare - 1) * worker.threadCount());
  }

  /** Returns whether all recoveries and moves have ended. */
  boolean hasEndedRecoveries() {
    return json.required("recoveries")
            .valueStream()
            .allMatch(recovery -> recovery.hasNonNull("ended_at"))
        && streamPartitions().noneMatch(partition -> partition.hasNonNull("successor"));
  }

  /** Sums a field of {@code checkpoints} over the operators. */
  public long sumCheckpoints(String field) {
    return json.required("checkpoints")
        .valueStream()
        .mapToLong(operator -> operator.required(field).asLong())
        .sum();
  }

  /** Returns the time before which the job needs no input. */
  public long getInputFloorMillis() {
    return Instant.parse(json.path("input_needed_from").asString(Instant.EPOCH.toString()))
        .toEpochMilli();
  }

  /** Returns the ID of the worker at the root of the merge tree. */
  public String getRootMergerId() {
    return json.required("root_merger").asString();
  }

  public boolean hasAllStandbys() {
    return streamPartitions().allMatch(partition -> partition.hasNonNull("standby"));
  }

  /** Counts the partitions whose primary is one of {@code workers}. */
  public long countPartitions(List<Node> workers) {
    return streamPartitions(workers).count();
  }

  /** Returns the standbys of the partitions whose primary is one of {@code workers}. */
  public Set<String> listStandbyIds(List<Node> workers) {
    return streamPartitions(workers)
        .map(partition -> partition.required("standby").asString())
        .collect(Collectors.toSet());
  }

  private Stream<JsonNode> streamPartitions(List<Node> workers) {
    List<String> workerIds =
        workers.stream().flatMap(worker -> worker.listMemberIds().stream()).toList();
    return streamPartitions()
        .filter(partition -> workerIds.contains(partition.path("primary").asString("")));
  }

  private Stream<JsonNode> streamPartitions() {
    return json.required("partitions").valueStream();
  }
}
