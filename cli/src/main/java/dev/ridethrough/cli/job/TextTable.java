package dev.ridethrough.cli.job;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.runtime.result.CsvFormat;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** Aligns rows in columns. It prints in parts of bounded size, and columns only ever widen. */
final class TextTable {
  private static final int MAX_BUFFERED_ROWS = 2000;

  /** Line separators, and the bidirectional controls that reorder the rest of a line. */
  private static final Pattern LAYOUT_CHARACTER =
      Pattern.compile("[\\x{2028}-\\x{202e}\\x{2066}-\\x{2069}]");

  private static final Pattern LAYOUT_ESCAPE_START = Pattern.compile("\\\\(?=u\\p{XDigit}{4})");

  private static final Pattern NUMBER = Pattern.compile("-?[\\d.,]+");

  private final PrintWriter output;
  private final int[] widths;
  private final boolean[] rightAligned;
  private final List<List<String>> rows = new ArrayList<>();

  TextTable(PrintWriter output, List<String> header) {
    this.output = output;
    widths = new int[header.size()];
    rightAligned = new boolean[header.size()];
    addRow(header);
  }

  /** Returns standard output in UTF-8, whatever the locale. */
  static PrintWriter openStandardOutput() {
    return new PrintWriter(
        new CheckedOutputStream(new FileOutputStream(FileDescriptor.out)), false, UTF_8);
  }

  /** Replaces control characters, so that data cannot break a row or drive the terminal. */
  static String escapeText(String text) {
    return LAYOUT_CHARACTER
        .matcher(
            LAYOUT_ESCAPE_START
                .matcher(CsvFormat.escapeControlCharacters(text))
                .replaceAll("\\\\x5c"))
        .replaceAll(match -> "\\\\u%04x".formatted((int) match.group().charAt(0)));
  }

  void addRow(List<String> cells) {
    List<String> row = cells.stream().map(TextTable::escapeText).toList();
    for (int column = 0; column < widths.length; column++) {
      widths[column] = Math.max(widths[column], row.get(column).length());
      rightAligned[column] |= NUMBER.matcher(row.get(column)).matches();
    }
    rows.add(row);
    if (rows.size() == MAX_BUFFERED_ROWS) {
      flushRows();
    }
  }

  void flushRows() {
    for (List<String> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        String cell = row.get(column);
        String padding = " ".repeat(widths[column] - cell.length());
        line.append(rightAligned[column] ? padding + cell : cell + padding).append("  ");
      }
      output.println(line.toString().stripTrailing());
    }
    rows.clear();
    output.flush();
  }
}
