package dev.ridethrough.verification.run;

import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.history.FaultPeriod;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.history.Violations;
import dev.ridethrough.verification.http.ApiClient;
import dev.ridethrough.verification.http.ApiResponse;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** Checks through one gateway that a cluster which runs elsewhere does not stay degraded. */
public record RecoveryChecker(ApiClient gateway, String job, Violations violations) {
  /** Holds each fault's recovery to {@code timeout}, and waits as long for the last one. */
  public void checkRecovery(List<FaultPeriod> faults, Duration timeout) {
    for (FaultPeriod fault : faults) {
      if (fault.endMillis() - fault.repairedAtMillis() > timeout.toMillis()) {
        violations.addViolation(
            Promise.SERVICE_RECOVERS, "the recovery from " + fault + " exceeds timeout=" + timeout);
      }
    }
    if (!Waits.pollCondition(timeout, () -> findDegradation().isEmpty())) {
      violations.addViolation(
          Promise.SERVICE_RECOVERS, findDegradation().orElse("recovered after timeout=" + timeout));
    }
  }

  /** A worker that has failed for good is no degradation, once the others have taken over. */
  private static Optional<String> findDegradation(JobStatus status, JsonNode cluster) {
    long workerCount =
        cluster
            .required("nodes")
            .valueStream()
            .filter(node -> node.required("role").asString().equals("worker"))
            .filter(node -> node.required("status").asString().equals("active"))
            .count();
    if (!status.hasEndedRecoveries() || (workerCount > 1 && !status.hasAllStandbys())) {
      return Optional.of("the placement is not settled: " + status.json());
    }
    return cluster
        .path("brokers")
        .valueStream()
        .filter(broker -> broker.required("state").asString().equals("active"))
        .filter(broker -> !broker.required("live").asBoolean())
        .map(broker -> "a broker is down: " + broker)
        .findFirst();
  }

  private Optional<String> findDegradation() {
    try {
      ApiResponse status = gateway.sendGet("/v1/jobs/" + job);
      ApiResponse cluster = gateway.sendGet("/v1/cluster");
      return status.status() == 200 && cluster.status() == 200
          ? findDegradation(new JobStatus(status.parseJson()), cluster.parseJson())
          : Optional.of("the gateway answered " + status + " and " + cluster);
    } catch (UncheckedIOException exception) {
      return Optional.of(exception.toString());
    }
  }
}
