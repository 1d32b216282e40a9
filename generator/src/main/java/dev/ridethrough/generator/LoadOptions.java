package dev.ridethrough.generator;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command-line options that describe a load on a running cluster. */
public final class LoadOptions {
  @Mixin private final WorkloadOptions workload = new WorkloadOptions();

  @Option(names = "--url", split = ",", required = true, description = "Gateway URLs.")
  private List<URI> gatewayUrls;

  @Option(names = "--job", description = "Job name.")
  private String job = "gridwell";

  @Option(names = "--token-file", description = "File with the bearer token.")
  private @Nullable Path tokenFile;

  @Option(names = "--ca-file", description = "PEM file with the cluster's certificate authority.")
  private @Nullable Path caFile;

  @Option(
      names = "--start-time",
      description = "First event time, ISO 8601 (default: now). A past time makes a backfill.")
  private @Nullable Instant startTime;

  @Option(
      names = "--speed",
      description = "Pace of a backfill, as a multiple of real time (default: unpaced).")
  private double speed = Double.POSITIVE_INFINITY;

  @Option(names = "--surge-factor", description = "Peak rate over --rate.")
  private double surgeFactor = 1;

  @Option(
      names = "--surge-after",
      defaultValue = "60s",
      converter = DurationConverter.class,
      description = "Time before the first surge.")
  private Duration surgeDelay;

  @Option(
      names = "--surge-ramp",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Time to reach the peak, and to leave it.")
  private Duration surgeRamp;

  @Option(
      names = "--surge-hold",
      defaultValue = "30s",
      converter = DurationConverter.class,
      description = "Time at the peak.")
  private Duration surgeHold;

  @Option(
      names = "--surge-every",
      defaultValue = "5m",
      converter = DurationConverter.class,
      description = "Time between the starts of surges.")
  private Duration surgePeriod;

  @Option(
      names = "--shard-count",
      description =
          "Number of processes that share the producers. All need the same options, --start-time"
              + " included.")
  private int shardCount = 1;

  @Option(
      names = "--shard-index",
      description = "This process's shard, from 0. A value equal to --shard-count sends nothing.")
  private int shardIndex;

  public Workload createWorkload() {
    if (shardCount > 1 && startTime == null) {
      throw new IllegalArgumentException("--shard-count=" + shardCount + " requires --start-time");
    }
    long startMillis =
        startTime == null
            ? Math.ceilDiv(System.currentTimeMillis(), 1000) * 1000
            : startTime.toEpochMilli();
    return workload.createWorkload(
        startMillis,
        new RateProfile(
            workload.rate,
            workload.rate * surgeFactor,
            startMillis + surgeDelay.toMillis(),
            surgeRamp.toMillis(),
            surgeHold.toMillis(),
            surgePeriod.toMillis()));
  }

  public Delivery createDelivery() {
    try {
      String token = tokenFile == null ? null : Credentials.parseToken(Files.readString(tokenFile));
      return new Delivery(
          gatewayUrls,
          new Credentials(token, caFile),
          job,
          workload.formats,
          speed,
          shardIndex,
          shardCount);
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read --token-file=" + tokenFile, exception);
    }
  }
}
