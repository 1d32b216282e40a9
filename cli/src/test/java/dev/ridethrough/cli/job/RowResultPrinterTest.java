package dev.ridethrough.cli.job;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.client.QueryResult;
import dev.ridethrough.client.QueryResult.Group;
import dev.ridethrough.client.QueryResult.Status;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
            WINDOW + "\"a,\\x1b\",10,approximate,7,9,11",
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

  @Test
  void keepsTextAsTextAndNumbersAsNumbersInCsv() {
    List<Group> groups =
        Stream.of(
                "'=1+1'",
                "' @a'",
                "'-5'",
                "'\\u0027a'",
                "''",
                "null",
                "'a\\rb'",
                "'a\\\\x0db'",
                "'a;=1'")
            .map(
                site ->
                    new Group(
                        parseJson("{'site':" + site + "}"),
                        Status.EXACT,
                        List.of(parseJson("{'total':-5}"))))
            .toList();

    assertThat(printCsv(QUERY, createResult(Status.EXACT, groups)).stream().skip(1))
        .map(line -> line.replace(WINDOW, "").replace(",-5,exact,7,,", ""))
        .containsExactly(
            "'=1+1", "' @a", "'-5", "''a", "\"\"", "", "a\\x0db", "a\\x5cx0db", "\"a;=1\"");
  }

  @Test
  void givesEveryColumnUniqueName() {
    JsonNode query =
        parseJson(
            "{'key_columns':[{'name':'Status'},{'name':'n_lower'}],'row_columns':[{'name':'n'}],'value_columns':['n']}");

    assertThat(printCsv(query))
        .containsExactly(
            "window_start,window_end,Status,n_lower,n,_status,version,_n_lower,n_upper");
  }

  @Test
  void printsVersionWithoutGroupsOnlyIfItReplacesPrintedOne() {
    QueryResult exact = createResult(Status.EXACT, List.of());

    assertThat(printCsv(QUERY, exact)).hasSize(1);
    assertThat(printCsv(QUERY, createResult(Status.UNAVAILABLE, List.of()), exact))
        .endsWith(WINDOW + ",,exact,7,,");
  }

  @Test
  void endsGroupsInTableWithOneLineForTheNextWindowsWithoutGroups() {
    Group group =
        new Group(parseJson("{'site':1}"), Status.EXACT, List.of(parseJson("{'total':5}")));
    QueryResult[] results =
        IntStream.range(0, 3)
            .mapToObj(
                index ->
                    new QueryResult(
                        Instant.ofEpochSecond(10L * index),
                        Instant.ofEpochSecond(10L * index + 10),
                        7,
                        Status.EXACT,
                        index == 0 ? List.of(group) : List.of(),
                        QUERY))
            .toArray(QueryResult[]::new);

    assertThat(printResults(ResultPrinter.Format.TABLE, QUERY, results))
        .hasSize(3)
        .last()
        .asString()
        .matches("1970-01-01T00:00:10Z +1970-01-01T00:00:20Z +exact *");
    assertThat(printCsv(QUERY, results)).hasSize(2);
  }

  private static QueryResult createResult(Status status, List<Group> groups) {
    return new QueryResult(Instant.EPOCH, Instant.ofEpochSecond(10), 7, status, groups, QUERY);
  }

  private static List<String> printCsv(JsonNode query, QueryResult... results) {
    return printResults(ResultPrinter.Format.CSV, query, results);
  }

  private static List<String> printResults(ResultPrinter.Format format) {
    return printResults(
        format,
        QUERY,
        createResult(Status.APPROXIMATE, GROUPS),
        createResult(Status.UNAVAILABLE, List.of()));
  }

  private static List<String> printResults(
      ResultPrinter.Format format, JsonNode query, QueryResult... results) {
    StringWriter text = new StringWriter();
    ResultPrinter printer =
        ResultPrinter.createPrinter(format, new PrintWriter(text), query, false);
    List.of(results).forEach(printer::printResult);
    printer.finishOutput();
    return text.toString().lines().toList();
  }

  private static JsonNode parseJson(String text) {
    return MAPPER.readTree(text.replace('\'', '"'));
  }

  @Test
  void escapesLineSeparatorsAndBidirectionalControlsForATerminal() {
    for (int codePoint : new int[] {0x2028, 0x2029, 0x202e, 0x2067}) {
      String suffix = "u%04x".formatted(codePoint);

      assertThat(TextTable.escapeText(Character.toString(codePoint))).isEqualTo("\\" + suffix);
      assertThat(TextTable.escapeText("\\" + suffix)).isEqualTo("\\x5c" + suffix);
    }
  }
}
