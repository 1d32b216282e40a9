package dev.ridethrough.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.simulation.Simulation.Outcome;
import dev.ridethrough.simulation.check.RunReport.Counter;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class SimulationTest {
  @Test
  void keepsPromisesInFixedSeedsThatExerciseEveryOutcome() {
    List<Outcome> outcomes =
        LongStream.concat(
                LongStream.range(0, 200),
                LongStream.range(2_000, 2_080).filter(Simulation::hasSlowRack))
            .parallel()
            .boxed()
            .flatMap(
                seed ->
                    Stream.of(LogKind.values())
                        .map(logKind -> Simulation.runSeed(seed, logKind, null, null)))
            .toList();

    outcomes.forEach(SimulationTest::assertPassed);
    for (Counter counter : Counter.values()) {
      assertThat(outcomes).as("%s", counter).anyMatch(each -> each.counts().containsKey(counter));
    }
  }

  @Test
  void keepsPromisesThroughUpdatesOfSplitPanes() {
    LongStream.range(2_000, 2_200)
        .filter(Simulation::favorsUpdates)
        .parallel()
        .mapToObj(seed -> Simulation.runSeed(seed, LogKind.MODEL, null, null))
        .toList()
        .forEach(SimulationTest::assertPassed);
  }

  /** The journal describes how each of these seeds failed. */
  @ParameterizedTest
  @CsvSource({
    "132085,MODEL",
    "6210734,BROKERS",
    "19005935,MODEL",
    "81204657,MODEL",
    "91100560,MODEL",
    "104000613,BROKERS"
  })
  void keepsPromisesInRegressionSeed(long seed, LogKind logKind) {
    assertPassed(Simulation.runSeed(seed, logKind, null, null));
  }

  @ParameterizedTest
  @EnumSource
  void keepsPromisesWithOneHundredWorkers(LogKind logKind) {
    assertPassed(Simulation.runSeed(1, logKind, 100, null));
  }

  @Test
  void repeatsEveryMessageAndRecordForSameSeed() {
    for (long seed = 1_000; seed < 1_020; seed++) {
      assertThat(Simulation.runSeed(seed, LogKind.selectDefault(seed), null, null).traceHash())
          .as("--seed %d", seed)
          .isEqualTo(Simulation.runSeed(seed, LogKind.selectDefault(seed), null, null).traceHash())
          .isNotEqualTo(Simulation.runSeed(0, LogKind.MODEL, 1, null).traceHash());
    }
  }

  @Test
  void printsTraceAndThenSummary() {
    StringWriter output = new StringWriter();

    int exitCode =
        new CommandLine(new SimulationCommand())
            .setOut(new PrintWriter(output))
            .execute("--seed", "3");

    JsonNode summary = JsonMapper.shared().readTree(output.toString().lines().toList().getLast());
    assertThat(exitCode).isZero();
    assertThat(output.toString()).contains("node_joined", "faults end");
    assertThat(summary.get("violation_count").asInt()).isZero();
    assertThat(summary.get("seed_count").asInt()).isEqualTo(1);
  }

  private static void assertPassed(Outcome outcome) {
    if (outcome.failure() != null) {
      throw new AssertionError(
          "--seed %d --log %s failed".formatted(outcome.seed(), outcome.logKind()),
          outcome.failure());
    }
  }
}
