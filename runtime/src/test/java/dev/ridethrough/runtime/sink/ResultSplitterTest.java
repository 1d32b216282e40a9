package dev.ridethrough.runtime.sink;

import static dev.ridethrough.runtime.result.ApiJson.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.result.SampleResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class ResultSplitterTest {
  @ParameterizedTest
  @CsvSource({"0,0", "2,0", "200,20"})
  void writesSmallResultAsOneMessage(int groupCount, int rowCount) {
    SampleResult sample = new SampleResult(groupCount, rowCount, 3);

    assertThat(listMessages(sample, 1 << 20))
        .map(message -> new String(message, UTF_8))
        .containsExactly(sample.formatJson(1, IntStream.range(0, groupCount)));
  }

  @ParameterizedTest
  @CsvSource({
    "10000,1,1048576,false",
    "3,6000,1048576,false",
    "2,10000,1048576,true",
    "50,20,1500,true"
  })
  void keepsEveryRowInOrderWithinMessageLimit(
      int groupCount, int rowCount, int maxMessageBytes, boolean dividesGroups) {
    SampleResult sample = new SampleResult(groupCount, rowCount, 128);

    List<byte[]> messages = listMessages(sample, maxMessageBytes);

    List<String> rows = new ArrayList<>();
    int groupEntryCount = 0;
    for (int index = 0; index < messages.size(); index++) {
      assertThat(messages.get(index).length).isLessThanOrEqualTo(maxMessageBytes);
      JsonNode part = MAPPER.readTree(messages.get(index));
      assertThat(part.get("part").asInt()).isEqualTo(index);
      assertThat(part.get("part_count").asInt()).isEqualTo(messages.size());
      rows.addAll(listRows(part));
      groupEntryCount += part.get("groups").size();
    }
    JsonNode expected = MAPPER.readTree(sample.formatJson(1, IntStream.range(0, groupCount)));
    assertThat(rows.equals(listRows(expected))).as("rows are as expected").isTrue();
    assertThat(groupEntryCount > groupCount).isEqualTo(dividesGroups);
  }

  private static List<byte[]> listMessages(SampleResult sample, int maxMessageBytes) {
    ServedResult result = sample.encodeResult(1);
    List<byte[]> messages = new ArrayList<>();
    new ResultSplitter(result, result.records()::get, maxMessageBytes).writeMessages(messages::add);
    return messages;
  }

  private static List<String> listRows(JsonNode result) {
    return result
        .get("groups")
        .valueStream()
        .flatMap(group -> group.get("rows").valueStream().map(row -> group.get("key") + " " + row))
        .toList();
  }
}
