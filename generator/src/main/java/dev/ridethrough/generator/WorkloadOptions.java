package dev.ridethrough.generator;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;

/** The command-line options that determine the readings and their formats. */
public final class WorkloadOptions {
  @Option(names = "--seed", description = "Seed of all readings.")
  public long seed = 1;

  @Option(names = "--meters", description = "Number of meters.")
  public int meterCount = 9_000_000;

  @Option(names = "--feeders", description = "Number of feeders.")
  public int feederCount = 6_000;

  @Option(names = "--districts", description = "Number of districts.")
  public int districtCount = 200;

  @Option(
      names = "--string-ids",
      fallbackValue = "true",
      description = "Send meter_id as VARCHAR instead of BIGINT.")
  public boolean stringIds;

  @Option(
      names = "--real-schema",
      fallbackValue = "true",
      description = "Send three string IDs and five decimals.")
  public boolean usesRealSchema;

  @Option(
      names = "--topology",
      fallbackValue = "true",
      description = "Send feeder and district to the job's table `meters`, not in the readings.")
  public boolean usesTopology;

  @Option(names = "--solar-percent", description = "Share of meters that can export.")
  public int solarPercent = 15;

  @Option(
      names = "--late-percent",
      description = "Share of readings that are sent late. The job needs source.allowed_lateness.")
  public double latePercent;

  @Option(
      names = "--max-lateness",
      converter = DurationConverter.class,
      description = "Longest delay of a late reading.")
  public Duration maxLateness = Duration.ofMinutes(2);

  @Option(names = "--rate", description = "Readings per second.")
  public long rate = 2_000_000;

  @Option(names = "--producers", description = "Number of named producers.")
  public int producerCount = 8;

  @Option(
      names = "--batch-interval",
      converter = DurationConverter.class,
      description = "Event time covered by one request.")
  public Duration batchInterval = Duration.ofMillis(100);

  @Option(
      names = "--format",
      split = ",",
      converter = FormatConverter.class,
      description = "arrow, csv, ndjson or json; producers take a list in turn.")
  public List<BatchFormat> formats = List.of(BatchFormat.ARROW);

  static final class FormatConverter implements ITypeConverter<BatchFormat> {
    @Override
    public BatchFormat convert(String text) {
      return BatchFormat.valueOf(text.toUpperCase(Locale.ROOT));
    }
  }

  public ReadingSchema getSchema() {
    if (usesTopology) {
      if (usesRealSchema || stringIds) {
        throw new IllegalArgumentException("--topology excludes --real-schema and --string-ids");
      }
      return ReadingSchema.TOPOLOGY;
    }
    return usesRealSchema ? ReadingSchema.REAL : ReadingSchema.fromStringIds(stringIds);
  }

  public Workload createWorkload(long startMillis, RateProfile rateProfile) {
    return new Workload(
        new Population(seed, meterCount, feederCount, districtCount, getSchema(), solarPercent),
        rateProfile,
        producerCount,
        startMillis,
        Math.toIntExact(batchInterval.toMillis()),
        latePercent == 0
            ? LateReadings.NONE
            : new LateReadings(latePercent, maxLateness.toMillis()));
  }
}
