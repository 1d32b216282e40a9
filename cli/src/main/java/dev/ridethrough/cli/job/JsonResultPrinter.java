package dev.ridethrough.cli.job;

import dev.ridethrough.client.QueryResult;
import java.io.PrintWriter;

/** Prints each result as the gateway serves it, on one line, optionally inside an array. */
final class JsonResultPrinter implements ResultPrinter {
  private final PrintWriter output;
  private final boolean asArray;
  private boolean hasResults;

  JsonResultPrinter(PrintWriter output, boolean asArray) {
    this.output = output;
    this.asArray = asArray;
  }

  @Override
  public void printResult(QueryResult result) {
    if (asArray) {
      output.print((hasResults ? ",\n" : "[\n") + result.formatJson());
    } else {
      output.println(result.formatJson());
    }
    hasResults = true;
  }

  @Override
  public void flushOutput() {
    output.flush();
  }

  @Override
  public void finishOutput() {
    if (asArray) {
      output.println(hasResults ? "\n]" : "[]");
    }
    flushOutput();
  }
}
