package dev.ridethrough.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.QueryResult.Group;
import dev.ridethrough.client.QueryResult.Status;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class RowResultPrinterTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final String WINDOW = "1970-01-01T00:00:00Z,1970-01-01T00:00:10Z,";
  private static final JsonNode QUERY =
      parseJson(
          "{'key_columns':[{'name':'site'}],'row_columns':[{'name':'total'}],'value_columns':['total']}");
  private static final List<Group> GROUPS =
      List.of(
          new Group(
              parseJson("{'site':'a,\\u001b'}"),
              Status.APPROXIMATE,
              List.of(parseJson("{'total':10,'bounds':{'total':[9,11]}}"))),
          new Group(parseJson("{'site':null}"), Status.UNAVAILABLE, List.of()));

  @Test
  void printsBoundsAndUnavailableGroupsAsCsv() {
    assertThat(printResults(ResultPrinter.Format.CSV))
        .containsExactly(
            "window_start,window_end,site,total,status,version,total_lower,total_upper",
            WINDOW + "\"a,\u001b\",10,approximate,7,9,11",
            WINDOW + ",,unavailable,7,,",
            WINDOW + ",,unavailable,7,,");
  }

  @Test
  void alignsTableAndEscapesControlCharacters() {
    assertThat(printResults(ResultPrinter.Format.TABLE))
        .map(line -> line.substring(44))
        .containsExactly(
            "site    total  status       bounds",
            "a,\\x1b     10  approximate  total 9..11",
            "NULL           unavailable",
            "               unavailable");
  }

  private static List<String> printResults(ResultPrinter.Format format) {
    StringWriter text = new StringWriter();
    ResultPrinter printer =
        ResultPrinter.createPrinter(format, new PrintWriter(text), QUERY, false);
    Instant end = Instant.ofEpochSecond(10);
    printer.printResult(new QueryResult(Instant.EPOCH, end, 7, Status.APPROXIMATE, GROUPS, QUERY));
    printer.printResult(
        new QueryResult(Instant.EPOCH, end, 7, Status.UNAVAILABLE, List.of(), QUERY));
    printer.finishOutput();
    return text.toString().lines().toList();
  }

  private static JsonNode parseJson(String text) {
    return MAPPER.readTree(text.replace('\'', '"'));
  }
}
