package dev.ridethrough.verification;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.ridethrough.verification.cluster.Commands;
import dev.ridethrough.verification.http.ApiClient;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Runs examples/utility.yaml on its sample data, with a late reading and across an update. */
class UtilityExampleIT {
  private record Reading(String meter, long timeMillis, long energyWh, BigDecimal voltage) {
    static Reading parseLine(String line) {
      String[] fields = line.split(",");
      return new Reading(
          fields[0],
          Instant.parse(fields[1]).toEpochMilli(),
          Long.parseLong(fields[2]),
          new BigDecimal(fields[4]));
    }
  }

  private static final Path EXAMPLES = Commands.findRepositoryRoot().resolve("examples");
  private static final long START_MILLIS = Instant.parse("2025-01-15T22:45:00Z").toEpochMilli();
  private static final long END_MILLIS = START_MILLIS + 900_000;

  /** The meters of feeder 3, which is the last group of most results. */
  private static final List<String> METERS = List.of("M-7", "M-8");

  private static final String LATE_LINE = "M-7,2025-01-15T22:45:00.500Z,100,1,250.0";

  private final ApiClient gateway = SharedCluster.getCluster().getGateway(0);
  private final String job = SharedCluster.createJobName("utility");

  @Test
  void answersEveryQuestion() throws IOException {
    String file = submitExample();
    List<String> lines = new ArrayList<>(readExample("utility-readings.csv").lines().toList());
    String header = lines.removeFirst();

    postLines(header, lines.subList(0, lines.size() / 2));
    gateway
        .updateJob(job, "", file.replace("error_budget: 0.5%", "error_budget: 1%"))
        .requireStatus(200);
    postLines(header, lines.subList(lines.size() / 2, lines.size()));
    gateway.postWatermark(job, END_MILLIS);
    checkResults(lines.stream().map(Reading::parseLine).toList(), 0);
    postLines(header, List.of(LATE_LINE));
    gateway.postWatermark(job, END_MILLIS + 60_000);
    lines.add(LATE_LINE);
    checkResults(lines.stream().map(Reading::parseLine).toList(), 1);

    gateway.deleteJob(job);
  }

  @Test
  void reportsRegisterEnergyOfMeterWithOneReadingInEachQuarterHour() throws IOException {
    String file = submitExample();
    String header = "meter_id,ts,energy_wh,register_wh,voltage";

    postLines(
        header,
        List.of(
            "M-7,%d,,1000,230".formatted(START_MILLIS),
            "M-8,%d,,50,230".formatted(START_MILLIS + 1_000),
            "M-8,%d,,70,230".formatted(START_MILLIS + 60_000)));
    gateway
        .updateJob(job, "", file.replace("error_budget: 0.5%", "error_budget: 1%"))
        .requireStatus(200);
    postLines(
        header,
        List.of(
            "M-7,%d,,1250,230".formatted(END_MILLIS),
            "M-8,%d,,90,230".formatted(END_MILLIS + 1_000),
            "M-7,%d,,1750,230".formatted(END_MILLIS + 900_000)));
    gateway.postWatermark(job, END_MILLIS + 1_800_000);

    assertThat(readValue("register_energy", END_MILLIS + 900_000, 0, "energy_wh")).isEqualTo(290);
    assertThat(readValue("register_energy", END_MILLIS + 1_800_000, 0, "energy_wh")).isEqualTo(500);
    assertThat(readValue("register_energy", END_MILLIS + 1_800_000, 0, "meter_count")).isEqualTo(1);
    postLines(header, List.of("M-8,%d,,190,230".formatted(END_MILLIS + 901_000)));
    gateway.postWatermark(job, END_MILLIS + 1_860_000);
    assertThat(readValue("register_energy", END_MILLIS + 1_800_000, 1, "energy_wh")).isEqualTo(600);
    gateway.deleteJob(job);
  }

  /** Loads the tables too, and returns the job file. */
  private String submitExample() throws IOException {
    String file =
        readExample("utility.yaml")
            .replace("\nname: utility", "\nname: " + job)
            .replace("  event_time: ts", "  event_time: ts\n  allowed_lateness: 30m");
    gateway.submitJob(file).requireStatus(201);
    for (String table : List.of("meters", "feeders")) {
      gateway
          .sendPost(
              "/v1/jobs/%s/tables/%s/rows".formatted(job, table),
              "text/csv",
              readExample("utility-" + table + ".csv"))
          .requireStatus(200);
    }
    return file;
  }

  private void checkResults(List<Reading> all, int revision) {
    List<Reading> readings =
        all.stream().filter(reading -> METERS.contains(reading.meter)).toList();
    Map<Long, Long> energyByStep =
        readings.stream()
            .collect(
                groupingBy(
                    reading -> (reading.timeMillis - START_MILLIS) / 10_000,
                    summingLong(Reading::energyWh)));
    List<BigDecimal> voltages =
        readings.stream()
            .map(reading -> reading.voltage.setScale(1, RoundingMode.HALF_UP))
            .sorted()
            .toList();
    double median =
        voltages.get((voltages.size() - 1) / 2).add(voltages.get(voltages.size() / 2)).doubleValue()
            / 2;
    long firstMinuteWh =
        sumEnergy(
            readings.stream().distinct().toList(),
            reading -> reading.timeMillis < START_MILLIS + 60_000);

    assertThat(readValue("feeder_utilization", START_MILLIS + 10_000, revision, "utilization"))
        .isCloseTo(energyByStep.get(0L) * 0.36 / 12, within(1e-6));
    assertThat(readValue("peak_load", END_MILLIS, revision, "peak_kw"))
        .isCloseTo(Collections.max(energyByStep.values()) * 0.36, within(1e-9));
    assertThat(readValue("voltage_quality", END_MILLIS, revision, "p50")).isEqualTo(median);
    assertThat(readValue("deduplicated_energy", START_MILLIS + 60_000, revision, "energy_wh"))
        .isEqualTo((double) firstMinuteWh);
    assertThat(readValue("energy_today", START_MILLIS + 450_000, revision, "energy_wh"))
        .isEqualTo(
            (double) sumEnergy(readings, reading -> reading.timeMillis < START_MILLIS + 450_000));
    assertThat(
            waitForResult("energy_totals", END_MILLIS, revision)
                .at("/groups/0/rows/0/energy_wh")
                .asLong())
        .isEqualTo(sumEnergy(all, _ -> true));
    assertThat(waitForResult("silent_meters", END_MILLIS, revision).get("groups").values())
        .map(group -> group.at("/key/meter_id").asString())
        .containsExactly("M-5");
    assertThat(
            LongStream.rangeClosed(30, 34)
                .mapToObj(
                    step ->
                        waitForResult("overload_alert", START_MILLIS + 10_000 * step, 0)
                            .get("groups")
                            .size()))
        .containsExactly(0, 1, 1, 1, 0);
  }

  private double readValue(String query, long endMillis, int revision, String column) {
    return waitForResult(query, endMillis, revision)
        .at("/groups")
        .valueStream()
        .toList()
        .getLast()
        .at("/rows/0/" + column)
        .asDouble();
  }

  private JsonNode waitForResult(String query, long endMillis, int revision) {
    String path =
        "%s?end_from=%d&end_to=%d"
            .formatted(ApiClient.getResultsPath(job, query), endMillis, endMillis + 1);
    Waits.waitUntil(
        "revision=%d of %s".formatted(revision, path),
        Duration.ofSeconds(60),
        () -> {
          JsonNode result = gateway.sendGet(path).parseJson().at("/results/0");
          return result.path("status").asString("").equals("exact")
              && result.path("revision").asInt() >= revision;
        });
    return gateway.sendGet(path).parseJson().at("/results/0");
  }

  private void postLines(String header, List<String> lines) {
    gateway
        .postRecords(job, "text/csv", header + "\n" + String.join("\n", lines))
        .requireStatus(200);
  }

  private static long sumEnergy(List<Reading> readings, Predicate<Reading> filter) {
    return readings.stream().filter(filter).mapToLong(Reading::energyWh).sum();
  }

  private static String readExample(String name) throws IOException {
    return Files.readString(EXAMPLES.resolve(name));
  }
}
