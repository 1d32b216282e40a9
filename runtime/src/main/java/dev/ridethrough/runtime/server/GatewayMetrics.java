package dev.ridethrough.runtime.server;

import dev.ridethrough.core.control.ClusterState;
import dev.ridethrough.core.control.JobState;
import dev.ridethrough.core.control.NodeState;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.status.JobStatusReport;
import dev.ridethrough.gateway.GatewayNode;
import dev.ridethrough.gateway.batch.LatePanes;
import dev.ridethrough.gateway.entry.SourceStatus;
import dev.ridethrough.gateway.ingest.IngestStatus;
import dev.ridethrough.gateway.ledger.RejectionTable;
import dev.ridethrough.runtime.api.view.CheckpointView;
import dev.ridethrough.runtime.api.view.JobView;
import dev.ridethrough.runtime.api.view.QueryView;
import dev.ridethrough.runtime.ingest.IngestCounters;
import dev.ridethrough.runtime.node.AgentCaller;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.time.Instant;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The gateway's view of the cluster and its jobs. It needs neither the log nor a worker. */
final class GatewayMetrics implements MultiCollector {
  private enum Gauge {
    SUBSCRIBERS("Open result streams of this gateway"),
    CLUSTER_NODES("Workers and gateways by status"),
    JOB_WATERMARK_TIMESTAMP_SECONDS("The job's watermark"),
    JOB_RECOVERING("1 while a recovery is in progress or a partition has no worker"),
    JOB_UNPROTECTED_PARTITIONS("Partitions without a standby"),
    JOB_LAST_REJECTION_TIMESTAMP_SECONDS("When a record was last rejected for the reason"),
    JOB_LAST_REFUSAL_TIMESTAMP_SECONDS("When a limit of the job last refused or paused input"),
    JOB_MISSING_INPUT_RANGES("Event time ranges with acknowledged blocks that are on no replica"),
    JOB_INPUT_NEEDED_FROM_TIMESTAMP_SECONDS("The event time up to which the log may be trimmed"),
    JOB_CHECKPOINT_AGE_SECONDS("The age of the oldest of the partitions' latest checkpoints"),
    JOB_CHECKPOINT_BYTES("The size of the partitions' latest checkpoints"),
    JOB_CHECKPOINT_COST_RATIO("The bytes written for checkpoints, for each byte of input"),
    JOB_SOURCE_FAILING("1 while the Kafka source cannot be read"),
    JOB_SOURCE_GAP("1 once the Kafka source has lost messages"),
    JOB_SOURCE_LAG_MESSAGES("Unread messages of the Kafka source; absent while unknown"),
    JOB_SOURCE_LAG_SECONDS(
        "The clock less the event time of the Kafka source; absent while unknown"),
    JOB_SOURCE_HOLDING_SINCE_TIMESTAMP_SECONDS(
        "Since when the source partition holds windows open"),
    JOB_SINK_FAILING("1 while the Kafka sink cannot be written"),
    QUERY_NEWEST_LATE_WINDOW_END_TIMESTAMP_SECONDS(
        "The end of the window of the newest late record"),
    QUERY_NEWEST_LATE_WINDOW_RECORDS("Late records in the window of the newest late record"),
    QUERY_INEXACT_WINDOWS("Windows whose current version is approximate or unavailable"),
    QUERY_LATEST_WINDOW_END_TIMESTAMP_SECONDS("The end of the newest window with a result"),
    QUERY_LATEST_DELAY_SECONDS("Time from the end of the newest window to its current version"),
    QUERY_LATEST_UNAVAILABLE("1 if the newest window is unavailable");

    private final String help;

    Gauge(String help) {
      this.help = help;
    }
  }

  private final AgentCaller caller;
  private final GatewayNode gateway;
  private final IngestCounters ingestCounters;
  private final IntSupplier subscriberCount;

  /** The samples of the scrape in progress; used on the event loop only. */
  private final Map<Gauge, GaugeSnapshot.Builder> gauges = new EnumMap<>(Gauge.class);

  GatewayMetrics(
      AgentCaller caller,
      GatewayNode gateway,
      IngestCounters ingestCounters,
      IntSupplier subscriberCount) {
    this.ingestCounters = ingestCounters;
    this.caller = caller;
    this.gateway = gateway;
    this.subscriberCount = subscriberCount;
  }

  @Override
  public MetricSnapshots collect() {
    return caller.readState(this::collectSnapshots);
  }

  private MetricSnapshots collectSnapshots() {
    ClusterState state = gateway.getMember().getControlClient().getState();
    gauges.clear();
    addSample(Gauge.SUBSCRIBERS, Labels.EMPTY, subscriberCount.getAsInt());
    List<NodeState> nodes = gateway.getMember().listObservedNodes();
    for (NodeState.Status status : NodeState.Status.values()) {
      long nodeCount = nodes.stream().filter(node -> node.status() == status).count();
      addSample(Gauge.CLUSTER_NODES, Labels.of("status", formatName(status)), nodeCount);
    }
    CounterSnapshot.Builder rejectedRecords =
        CounterSnapshot.builder()
            .name("ridethrough_job_rejected_records")
            .help("Records of the job that any gateway rejected");
    for (JobState job : state.listUserJobs()) {
      JobView view = JobView.describeJob(gateway, job, JobStatusReport.EMPTY);
      // Prometheus reserves the label `job` for the target.
      Labels jobLabels = Labels.of("job_name", view.name());
      addJobSamples(view, jobLabels);
      addCheckpointSamples(view, jobLabels);
      if (view.kafkaSource() != null) {
        addSourceSamples(view.kafkaSource(), jobLabels);
      }
      addRejectionSamples(view, jobLabels, rejectedRecords);
      gateway
          .getIngestService()
          .findStatus(job.getId())
          .ifPresent(ingest -> addEndpointSamples(job.getPlan(), ingest, jobLabels));
    }
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    gauges.values().forEach(gauge -> snapshots.metricSnapshot(gauge.build()));
    return snapshots
        .metricSnapshot(rejectedRecords.build())
        .metricSnapshot(
            createCounter(
                "cluster_false_suspicions",
                "Evictions of a node that was still running",
                state.getFalseSuspicionCount()))
        .metricSnapshot(
            createCounter(
                "ingest_accepted_records",
                "Records that this gateway acknowledged",
                ingestCounters.getAcceptedRecordCount()))
        .metricSnapshot(
            createCounter(
                "ingest_rejected_records",
                "Records that this gateway rejected",
                ingestCounters.getRejectedRecordCount()))
        .metricSnapshot(
            createCounter(
                "ingest_refused_requests",
                "Ingest requests answered with 429",
                ingestCounters.getRefusedRequestCount()))
        .metricSnapshot(
            createCounter(
                "ingest_unknown_requests",
                "Ingest requests answered with 503",
                ingestCounters.getUnknownRequestCount()))
        .build();
  }

  private static CounterSnapshot createCounter(String name, String help, long value) {
    return CounterSnapshot.builder()
        .name("ridethrough_" + name)
        .help(help)
        .dataPoint(CounterSnapshot.CounterDataPointSnapshot.builder().value(value).build())
        .build();
  }

  private void addJobSamples(JobView view, Labels jobLabels) {
    addTime(Gauge.JOB_WATERMARK_TIMESTAMP_SECONDS, jobLabels, view.watermark());
    boolean recovering =
        view.state() == JobView.State.RECOVERING || view.state() == JobView.State.WAITING;
    addSample(Gauge.JOB_RECOVERING, jobLabels, recovering ? 1 : 0);
    addSample(Gauge.JOB_MISSING_INPUT_RANGES, jobLabels, view.missingInput().size());
    addSample(Gauge.JOB_UNPROTECTED_PARTITIONS, jobLabels, view.unprotectedPartitionCount());
    for (QueryView query : view.queries()) {
      Labels labels = jobLabels.add("query", query.name());
      addSample(Gauge.QUERY_INEXACT_WINDOWS, labels, query.inexactWindowCount());
      QueryView.Latest latest = query.latest();
      if (latest != null) {
        long delayMillis = latest.publishedAt().toEpochMilli() - latest.windowEnd().toEpochMilli();
        addTime(Gauge.QUERY_LATEST_WINDOW_END_TIMESTAMP_SECONDS, labels, latest.windowEnd());
        addSample(Gauge.QUERY_LATEST_DELAY_SECONDS, labels, delayMillis / 1e3);
        addSample(
            Gauge.QUERY_LATEST_UNAVAILABLE,
            labels,
            latest.status() == ResultStatus.UNAVAILABLE ? 1 : 0);
      }
    }
  }

  private void addCheckpointSamples(JobView view, Labels jobLabels) {
    addTime(Gauge.JOB_INPUT_NEEDED_FROM_TIMESTAMP_SECONDS, jobLabels, view.inputNeededFrom());
    long ageMillis = 0;
    long sizeBytes = 0;
    double costRatio = 0;
    for (CheckpointView operator : view.checkpoints()) {
      ageMillis = Math.max(ageMillis, Objects.requireNonNullElse(operator.ageMillis(), 0L));
      sizeBytes += operator.sizeBytes();
      costRatio += (double) operator.writtenBytes() / Math.max(1, operator.inputBytes());
    }

    if (!view.checkpoints().isEmpty()) {
      addSample(Gauge.JOB_CHECKPOINT_AGE_SECONDS, jobLabels, ageMillis / 1e3);
      addSample(Gauge.JOB_CHECKPOINT_BYTES, jobLabels, sizeBytes);
      addSample(Gauge.JOB_CHECKPOINT_COST_RATIO, jobLabels, costRatio);
    }
  }

  private void addRejectionSamples(
      JobView view, Labels jobLabels, CounterSnapshot.Builder rejectedRecords) {
    if (view.rejections() == null) {
      return;
    }
    for (RejectionTable.Total total : view.rejections()) {
      Labels labels = jobLabels.add("reason", formatName(total.reason()));
      rejectedRecords.dataPoint(
          CounterSnapshot.CounterDataPointSnapshot.builder()
              .labels(labels)
              .value(total.recordCount())
              .build());
      addTime(Gauge.JOB_LAST_REJECTION_TIMESTAMP_SECONDS, labels, total.lastRejectedAt());
    }
    if (view.lastRefusal() != null) {
      addTime(Gauge.JOB_LAST_REFUSAL_TIMESTAMP_SECONDS, jobLabels, view.lastRefusal().refusedAt());
    }
    for (QueryView query : view.queries()) {
      LatePanes.Window window = query.newestLateWindow();
      if (window != null) {
        Labels labels = jobLabels.add("query", query.name());
        addTime(Gauge.QUERY_NEWEST_LATE_WINDOW_END_TIMESTAMP_SECONDS, labels, window.windowEnd());
        addSample(Gauge.QUERY_NEWEST_LATE_WINDOW_RECORDS, labels, window.lateRecordCount());
      }
    }
  }

  private void addEndpointSamples(JobPlan plan, IngestStatus ingest, Labels jobLabels) {
    if (plan.resultSink() != null) {
      addSample(Gauge.JOB_SINK_FAILING, jobLabels, ingest.sinkError() == null ? 0 : 1);
    }
    if (plan.source().kafka() != null) {
      addSample(Gauge.JOB_SOURCE_FAILING, jobLabels, ingest.sourceError() != null ? 1 : 0);
    }
  }

  private void addSourceSamples(SourceStatus source, Labels jobLabels) {
    addSample(Gauge.JOB_SOURCE_GAP, jobLabels, source.lastGap() == null ? 0 : 1);
    if (source.lagMessages() != null) {
      addSample(Gauge.JOB_SOURCE_LAG_MESSAGES, jobLabels, source.lagMessages());
    }
    if (source.lagSeconds() != null) {
      addSample(Gauge.JOB_SOURCE_LAG_SECONDS, jobLabels, source.lagSeconds());
    }
    addTime(
        Gauge.JOB_SOURCE_HOLDING_SINCE_TIMESTAMP_SECONDS,
        jobLabels.add("partition", String.valueOf(source.holdingPartition())),
        source.holdingSince());
  }

  private void addTime(Gauge gauge, Labels labels, @Nullable Instant time) {
    if (time != null) {
      addSample(gauge, labels, time.toEpochMilli() / 1e3);
    }
  }

  private void addSample(Gauge gauge, Labels labels, double value) {
    gauges
        .computeIfAbsent(
            gauge,
            _ -> GaugeSnapshot.builder().name("ridethrough_" + formatName(gauge)).help(gauge.help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder().labels(labels).value(value).build());
  }

  private static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
