package dev.ridethrough.verification.run;

import dev.ridethrough.generator.Delivery;
import dev.ridethrough.generator.RateProfile;
import dev.ridethrough.generator.ReadingSource;
import dev.ridethrough.generator.TopologyWriter;
import dev.ridethrough.generator.Workload;
import dev.ridethrough.verification.Waits;
import dev.ridethrough.verification.cluster.BrokerProbe;
import dev.ridethrough.verification.cluster.LocalCluster;
import dev.ridethrough.verification.cluster.Node;
import dev.ridethrough.verification.cluster.Role;
import dev.ridethrough.verification.history.DelayChecker;
import dev.ridethrough.verification.history.Promise;
import dev.ridethrough.verification.http.ApiResponse;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A local cluster on which checked runs take place, one at a time. */
public final class Testbed implements AutoCloseable {
  public static final Duration RECOVERY_TIMEOUT =
      Duration.ofMillis(DelayChecker.EXACT_LIMIT_MILLIS);

  private final TestbedOptions options;
  private final LocalCluster cluster;

  public Testbed(TestbedOptions options) {
    this.options = options;
    if (options.usesKafkaSource() && options.workload.usesTopology) {
      throw new IllegalArgumentException("--topology needs the HTTP source");
    }
    if (options.usesKafkaSource()) {
      options.job.defaultLateness = Duration.ofMinutes(2);
    }
    cluster =
        LocalCluster.startCluster(options.createClusterOptions(), options.kafkaParentDirectory);
    Progress.printLine(
        "cluster is ready in " + cluster.getDataDirectory() + " at " + cluster.formatGatewayUrls());
  }

  public LocalCluster getCluster() {
    return cluster;
  }

  /** Submits the job that the options describe now, and waits for its placement. */
  public void submitJob(String jobName) {
    if (options.usesKafkaSource()) {
      KafkaLoad.createTopic(cluster.getKafkaServers(), jobName, options.workload.producerCount);
      options.job.defaultSettings.put("source.kafka", "{topic: " + jobName + "}");
    }
    cluster
        .getGateway(0)
        .submitJob(options.job.formatYaml(jobName, options.workload.getSchema()))
        .requireStatus(201);
    Waits.waitUntil("placement of job=" + jobName, RECOVERY_TIMEOUT, () -> isSettled(jobName));
    if (options.workload.usesTopology) {
      loadTopology(jobName);
    }
  }

  /** Submits the job and starts a live load at the options' constant rate. */
  public CheckedRun startLiveRun(String jobName) {
    submitJob(jobName);
    return startRun(
        jobName,
        getNextStartMillis(),
        Long.MAX_VALUE,
        RateProfile.ofConstantRate(options.workload.rate));
  }

  /** Starts the load on a submitted job. {@code endMillis} may be Long.MAX_VALUE. */
  public CheckedRun startRun(
      String jobName, long startMillis, long endMillis, RateProfile rateProfile) {
    return new CheckedRun(
        options.workload.createWorkload(startMillis, rateProfile),
        createDelivery(jobName),
        options.job.createShape(),
        endMillis,
        options.pollInterval,
        options.usesKafkaSource() ? cluster.getKafkaServers() : null);
  }

  /** Returns a whole second that leaves the clients time to start. */
  public static long getNextStartMillis() {
    return (System.currentTimeMillis() / 1000 + 2) * 1000;
  }

  public JobStatus fetchStatus(String jobName) {
    return Waits.waitForValue(
        "status of job=" + jobName, RECOVERY_TIMEOUT, () -> findStatus(jobName));
  }

  /** Waits until the cluster is whole and current again, so that it can survive the next fault. */
  public void waitForRecovery(CheckedRun run) {
    String jobName = run.getJobName();
    Instant deadline = Instant.now().plus(RECOVERY_TIMEOUT);
    Supplier<Duration> timeout = () -> Duration.between(Instant.now(), deadline);
    try {
      Waits.waitUntil("readiness of all nodes", timeout.get(), this::areNodesReady);
      Waits.waitUntil(
          "replication of all topics", timeout.get(), new BrokerProbe(cluster)::isFullyReplicated);
      Waits.waitUntil("producers to reach the clock", timeout.get(), run::isIngestCurrent);
      Waits.waitUntil("the end of recoveries and moves", timeout.get(), () -> isSettled(jobName));
    } catch (AssertionError error) {
      run.getViolations()
          .addViolation(
              Promise.SERVICE_RECOVERS, error.getMessage() + ", status=" + findStatus(jobName));
      throw error;
    }
  }

  @Override
  public void close() {
    cluster.close();
  }

  private Delivery createDelivery(String jobName) {
    return new Delivery(
        cluster.listGatewayUrls(),
        cluster.readCredentials(),
        jobName,
        options.workload.formats,
        Double.POSITIVE_INFINITY,
        0,
        1,
        options.usesKafkaSource() ? 0 : options.anonymousProducerCount,
        options.unhedgedProducerCount);
  }

  private void loadTopology(String jobName) {
    Workload workload = options.workload.createWorkload(0, RateProfile.ofConstantRate(1));
    long startMillis = System.currentTimeMillis();
    new TopologyWriter(new ReadingSource(workload), createDelivery(jobName)).loadMeters();
    Progress.printLine(
        "loaded %,d table rows in %,d ms"
            .formatted(options.workload.meterCount, System.currentTimeMillis() - startMillis));
  }

  private boolean areNodesReady() {
    return cluster.listNodes().stream()
        .filter(node -> node.role() == Role.GATEWAY || node.role() == Role.WORKER)
        .allMatch(node -> cluster.getClient(node).sendGet("/readyz").status() == 200);
  }

  private boolean isSettled(String jobName) {
    List<Node> workers = cluster.listNodes(Role.WORKER).stream().filter(Node::isAlive).toList();
    return findStatus(jobName).map(status -> status.isSettled(workers)).orElse(false);
  }

  private Optional<JobStatus> findStatus(String jobName) {
    ApiResponse response = cluster.getGateway(0).sendGet("/v1/jobs/" + jobName);
    return response.status() == 200
        ? Optional.of(new JobStatus(response.parseJson()))
        : Optional.empty();
  }
}
