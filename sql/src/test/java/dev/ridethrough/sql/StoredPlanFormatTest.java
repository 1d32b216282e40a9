package dev.ridethrough.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.PlanValidator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * The samples are the plans of two examples and of {@code settings.yaml}. The decoder ignores
 * unknown fields, so only this comparison detects a renamed one.
 */
class StoredPlanFormatTest {
  private static final int VERSION = 4;

  @ParameterizedTest
  @ValueSource(strings = {"nexmark", "utility", "settings"})
  void keepsEveryFieldOfVersion4(String name) throws IOException {
    String json = Files.readString(Path.of("src/test/resources/stored-plans/v4", name + ".json"));
    byte[] stored = ((char) VERSION + json).getBytes(UTF_8);

    JobPlan plan = JsonCodec.decodeValue(VERSION, stored, JobPlan.class);

    PlanValidator.checkPlan(plan);
    // Every job now requires a time zone, so no plan has that field.
    byte[] expected =
        ((char) VERSION + json.replace(",\"requiresTimeZone\":true", "")).getBytes(UTF_8);
    checkContainsFields(parseJson(JsonCodec.encodeValue(VERSION, plan)), parseJson(expected), name);
  }

  private static JsonNode parseJson(byte[] bytes) {
    return JsonCodec.decodeValue(VERSION, bytes, JsonNode.class);
  }

  private static void checkContainsFields(JsonNode actual, JsonNode expected, String path) {
    if (expected.isObject()) {
      expected.forEachEntry(
          (name, value) -> checkContainsFields(actual.path(name), value, path + "." + name));
    } else if (expected.isArray()) {
      assertThat(actual.size()).as("size of " + path).isEqualTo(expected.size());
      for (int index = 0; index < expected.size(); index++) {
        checkContainsFields(actual.path(index), expected.get(index), path + "." + index);
      }
    } else {
      assertThat((Object) actual).as(path).isEqualTo(expected);
    }
  }
}
