package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.plan.SinkFormat;
import dev.ridethrough.core.result.codec.SinkPosition;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The text of {@link TopicPositions} in a consumer group's offset: {@code COMMITTED/RESERVED}, and
 * with a {@link TopicContent}, {@code /TOPIC_ID/FORMAT/PLAN_VERSION/UNTRACKED_END/QUERIES}.
 *
 * <p>{@code QUERIES} has {@code POSITION=MASK} for each distinct position, where {@code MASK} is a
 * hexadecimal set of query indexes. Kafka allows 4,096 characters by default.
 */
final class PositionMetadata {
  private PositionMetadata() {}

  static String formatPositions(TopicPositions positions) {
    String text =
        formatPosition(positions.committed()) + "/" + formatPosition(positions.reserved());
    return positions.content() instanceof TopicContent content
        ? String.join(
            "/",
            text,
            content.topicId().toString(),
            content.format().name(),
            Integer.toString(content.planVersion()),
            Long.toString(content.untrackedEndMillis()),
            formatQueryPositions(content.queryPositions()))
        : text;
  }

  /** Throws {@link IllegalArgumentException} unless {@link #formatPositions} wrote {@code text}. */
  static TopicPositions parsePositions(String text) {
    if (text.matches("[^/]*/[^/]*")) {
      String[] fields = splitText(text, "/", 2);
      return new TopicPositions(parsePosition(fields[0]), parsePosition(fields[1]));
    }
    String[] fields = splitText(text, "/", 7);
    return new TopicPositions(
        parsePosition(fields[0]),
        parsePosition(fields[1]),
        new TopicContent(
            UUID.fromString(fields[2]),
            SinkFormat.valueOf(fields[3]),
            fields[6].isEmpty() ? Map.of() : parseQueryPositions(fields[6]),
            Integer.parseInt(fields[4]),
            Long.parseLong(fields[5])));
  }

  private static String formatQueryPositions(Map<Integer, SinkPosition> positions) {
    Map<SinkPosition, BigInteger> masksByPosition = new TreeMap<>();
    positions.forEach(
        (index, position) ->
            masksByPosition.merge(position, BigInteger.ZERO.setBit(index), BigInteger::or));
    return masksByPosition.entrySet().stream()
        .map(entry -> formatPosition(entry.getKey()) + "=" + entry.getValue().toString(16))
        .collect(Collectors.joining(","));
  }

  private static Map<Integer, SinkPosition> parseQueryPositions(String text) {
    Map<Integer, SinkPosition> positions = new HashMap<>();
    for (String entry : text.split(",", -1)) {
      String[] fields = splitText(entry, "=", 2);
      SinkPosition position = parsePosition(fields[0]);
      BigInteger mask = new BigInteger(fields[1], 16);
      IntStream.range(0, mask.bitLength())
          .filter(mask::testBit)
          .forEach(index -> positions.put(index, position));
    }
    return Map.copyOf(positions);
  }

  private static String formatPosition(SinkPosition position) {
    return position.version() + "." + position.queryIndex() + "." + position.windowEndMillis();
  }

  private static SinkPosition parsePosition(String text) {
    String[] fields = splitText(text, "\\.", 3);
    return new SinkPosition(
        Long.parseLong(fields[0]), Integer.parseInt(fields[1]), Long.parseLong(fields[2]));
  }

  private static String[] splitText(String text, String separatorPattern, int expectedCount) {
    String[] fields = text.split(separatorPattern, -1);
    if (fields.length != expectedCount) {
      throw new IllegalArgumentException(
          "text='%s' has %d fields, expected %d".formatted(text, fields.length, expectedCount));
    }
    return fields;
  }
}
