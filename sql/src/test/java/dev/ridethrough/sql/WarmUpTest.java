package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.worker.WarmUp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
  @ParameterizedTest
  @ValueSource(strings = {"gridwell.yaml", "nexmark.yaml"})
  void producesResultsForExampleJobs(String fileName) throws IOException {
    String yaml = Files.readString(Path.of("../examples", fileName));
    JobPlan plan = JobPlanner.planJob(yaml, new ClusterSize(3, 6));

    assertThat(new WarmUp(plan).runQueries()).isGreaterThan(1_000);
  }
}
