package dev.ridethrough.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanValidator;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each sample is the plan that a release made of {@code job.yaml}. */
class StoredPlanConversionTest {
  private static final Path SAMPLE_DIRECTORY = Path.of("src/test/resources/stored-plans");

  @ParameterizedTest
  @ValueSource(strings = {"312b88b", "37541fa", "9f0999b9"})
  void convertsStoredPlanToTheTreesOfThePlanner(String release) throws IOException {
    JobPlan expected = JobFiles.planFile(Files.readString(SAMPLE_DIRECTORY.resolve("job.yaml")));
    String json = Files.readString(SAMPLE_DIRECTORY.resolve(release + ".json"));

    JobPlan plan =
        JsonCodec.decodeValue(1, ("\1" + json).getBytes(StandardCharsets.UTF_8), JobPlan.class);

    assertThat(plan.queries()).isEqualTo(expected.queries());
    assertThat(plan.aggregations()).isEqualTo(expected.aggregations());
    assertThat(plan.derivedColumns()).isEqualTo(expected.derivedColumns());
    assertThat(JsonCodec.decodeValue(1, JsonCodec.encodeValue(1, plan), JobPlan.class))
        .isEqualTo(plan);
    PlanValidator.checkPlan(plan);
  }
}
