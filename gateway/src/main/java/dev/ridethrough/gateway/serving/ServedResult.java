package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.core.result.codec.GroupHeader;
import java.util.ArrayList;
import java.util.List;

/**
 * One version. It is immutable, so any thread may decode it.
 *
 * @param windowStartMillis also right for a definition that the plan of {@code query} lacks
 * @param records the undecoded records of its first fragments; {@link ResultService#readRecords}
 *     provides the others
 */
public record ServedResult(
    QueryHandle query, ResultVersion version, List<byte[]> records, long windowStartMillis) {
  /** The plan of {@code query} must have the definition that has published {@code version}. */
  public ServedResult(QueryHandle query, ResultVersion version, List<byte[]> records) {
    this(
        query,
        version,
        records,
        query.findWindow(version.windowEndMillis()).getStart(version.windowEndMillis()));
  }

  /** Returns copies without records, for a caller that may block for long while it holds them. */
  public static List<ServedResult> dropRecords(List<ServedResult> results) {
    return results.stream()
        .map(
            result ->
                new ServedResult(result.query, result.version, List.of(), result.windowStartMillis))
        .toList();
  }

  public long getWindowStartMillis() {
    return windowStartMillis;
  }

  /** Decodes a version that has all its records. A larger one needs a {@link PayloadReader}. */
  public WindowResult decodeResult() {
    PayloadReader reader = new PayloadReader(this, records::get, null);
    List<WindowResult.Group> groups = new ArrayList<>();
    while (reader.hasNextGroup()) {
      GroupHeader group = reader.readGroup();
      List<WindowResult.Row> rows = new ArrayList<>();
      while (reader.hasNextRow()) {
        rows.add(reader.readRow());
      }
      groups.add(new WindowResult.Group(group.key(), group.status(), rows));
    }
    return new WindowResult(
        query.queryIndex(),
        version.windowEndMillis(),
        version.closedAtMillis(),
        version.status(),
        reader.getReason(),
        groups);
  }
}
