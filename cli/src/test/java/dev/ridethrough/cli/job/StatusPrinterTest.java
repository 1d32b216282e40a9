package dev.ridethrough.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class StatusPrinterTest {
  @Test
  void namesTheHoldingSourcePartitionAndTheSourceLag() {
    assertThat(
            printStatus(
                """
                {"lag_millis": 0, "holding_producer": "kafka:readings", "kafka_source":
                 {"lag_messages": 12000, "lag_seconds": 4.5, "hold_reason": "open_transaction",
                  "holding_partition": 0, "holding_since": "2027-01-06T18:00:00Z"}}
                """))
        .contains("source partition 0 since 2027-01-06T18:00:00Z (open transaction)")
        .contains("12,000 messages in the source (4.5 s), 0 s in the workers");
  }

  @Test
  void distinguishesAGapFromAPresentProblem() {
    assertThat(printStatus("{\"problems\": [], \"kafka_source\": {\"last_gap\": \"lost\"}}"))
        .containsPattern("Source gap +lost")
        .doesNotContain("Source error");
    assertThat(
            printStatus(
                """
                {"kafka_source": {"last_gap": "lost"},
                 "problems": [{"code": "source_error", "cause": "denied", "remedy": "grant Read"}]}
                """))
        .containsPattern("Source gap +lost")
        .containsPattern("Source error +denied\\R +Remedy +grant Read");
  }

  @Test
  void showsWindowsThatAreNotFinalAfterTheLatenessIsRemoved() {
    String status =
        """
        {"source": {"allowed_lateness_millis": 0},
         "exact_until": "2027-01-06T18:02:00Z", "final_until": "2027-01-06T18:0%d:00Z"}
        """;

    assertThat(printStatus(status.formatted(0))).containsPattern("Final until +2027-01-06T18:00");
    assertThat(printStatus(status.formatted(2))).doesNotContain("Final until");
  }

  @Test
  void escapesControlCharactersInErrors() {
    assertThat(
            printStatus("{\"problems\": [{\"code\": \"sink_error\", \"cause\": \"\\u001b[2J\"}]}"))
        .contains("Sink error")
        .doesNotContain("\033");
  }

  private static String printStatus(String json) {
    StringWriter output = new StringWriter();
    new StatusPrinter(new PrintWriter(output), new JsonMapper().readTree(json)).printStatus();
    return output.toString();
  }
}
