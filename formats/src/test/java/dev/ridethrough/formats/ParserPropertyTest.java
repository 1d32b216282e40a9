package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.HEADER;
import static dev.ridethrough.formats.TestSources.SCHEMA;
import static dev.ridethrough.formats.TestSources.TIME_MILLIS;
import static dev.ridethrough.formats.TestSources.listValidRows;
import static dev.ridethrough.formats.TestSources.parseBody;
import static dev.ridethrough.formats.TestSources.readArrowFixture;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import tools.jackson.databind.json.JsonMapper;

/** Round trips of random rows, and mutation fuzzing of every decoder. */
class ParserPropertyTest {
  private static final JsonMapper MAPPER = new JsonMapper();
  private static final List<String> NAMES = List.of(HEADER.strip().split(","));
  private static final int[] CODE_POINTS = "ab09 ,\"\\\n\r\t{}:é€😀".codePoints().toArray();
  private static final byte[] SYNTAX_BYTES = "\",\n\r {}[]:\\-.0e9".getBytes(UTF_8);
  private static final List<String> ARROW_FIXTURES =
      List.of(
          "plain",
          "ascii",
          "other-types",
          "floats",
          "dictionary-deltas",
          "extra-columns",
          "polars");

  @Property(seed = "1", tries = 300)
  void readsBackRandomRowsInEveryTextFormat(@ForAll long seed) {
    List<List<Object>> rows = generateRows(new Random(seed));
    for (InputFormat format : List.of(InputFormat.CSV, InputFormat.NDJSON, InputFormat.JSON)) {
      assertThat(listValidRows(parseBody(format, writeRows(format, rows)))).isEqualTo(rows);
    }
  }

  @Property(seed = "2", tries = 30_000)
  void failsOnlyWithMalformedBatchOnMutatedBody(@ForAll long seed, @ForAll InputFormat format) {
    Random random = new Random(seed);
    byte[] body =
        format == InputFormat.ARROW
            ? readArrowFixture(ARROW_FIXTURES.get(random.nextInt(ARROW_FIXTURES.size())))
            : writeRows(format, generateRows(random)).getBytes(UTF_8);
    try {
      byte[] mutatedBody = mutateBytes(body, random);
      long maxRowCount = BatchParser.countMaxRows(format, ByteBuffer.wrap(mutatedBody));
      RowBatch batch = BatchParser.parseBatch(format, mutatedBody, SCHEMA);
      assertThat(maxRowCount).isGreaterThanOrEqualTo(batch.getRowCount());
      assertThat(listValidRows(batch)).hasSize(batch.getRowCount() - batch.getRejectedCount());
      batch
          .listRejections()
          .forEach(rejection -> assertThat(batch.getRowText(rejection.index())).isNotNull());
    } catch (MalformedBatchException error) {
      assertThat(error.getMessage()).isNotBlank();
    }
  }

  /** A tab after the brace is whitespace that only Jackson handles. */
  @Property(seed = "3", tries = 30_000)
  void fastPathAgreesWithJacksonOnMutatedRecord(@ForAll long seed) {
    Random random = new Random(seed);
    String record =
        "\"id\":%d,\"ts\":\"2027-01-15T08:00:00.5+01:00\",\"count\":null,\"x\":-0.5,\"price\":%d.25,\"name\":\"é\",\"flag\":true}"
            .formatted(random.nextLong(), random.nextInt(1000));
    String latin1Record = new String(record.getBytes(UTF_8), ISO_8859_1);
    String mutated = new String(mutateBytes(record.getBytes(UTF_8), random), ISO_8859_1);
    assertThat(parseLatin1("{" + latin1Record + "\n{" + mutated))
        .isEqualTo(parseLatin1("{" + latin1Record + "\n{\t" + mutated));
  }

  @Property(seed = "4", tries = 10_000)
  void fastPathAgreesWithJacksonOnIntegersOfEveryLength(@ForAll long seed) {
    Random random = new Random(seed);
    String template = "\"id\":%s,\"count\":%s,\"ts\":%d,\"flag\":%d,\"%s\":%s,\"x\":\"%30s\"}\n";
    String first = template.formatted(1, 2, TIME_MILLIS, 1, "price", 3, "");
    String second =
        template.formatted(
            drawNumber(random, 26),
            drawNumber(random, 11),
            TIME_MILLIS,
            random.nextInt(8) / 3,
            random.nextInt(8) == 0 ? "id" : "price",
            drawNumber(random, 3),
            "");
    assertThat(parseLatin1("{" + first + "{" + second + "{" + second))
        .isEqualTo(parseLatin1("{" + first + "{\t" + second + "{\t" + second));
  }

  @Property(seed = "5", tries = 20_000)
  void plainValuesAgreeWithTheGeneralParsers(@ForAll long seed) {
    Random random = new Random(seed);
    String price =
        drawNumber(random, 9) + (random.nextBoolean() ? "." + drawNumber(random, 3) : "");
    String count = drawNumber(random, 4);
    StringBuilder name = new StringBuilder();
    for (int length = random.nextInt(20); length > 0; length--) {
      name.append(random.nextInt(12) == 0 ? " ,\"\\\té".charAt(random.nextInt(6)) : 'a');
    }
    String template =
        "\"id\":1,\"ts\":%d,\"count\":%s,\"price\":%s,%20s\"name\":\"%s\",\"flag\":1}%30s\n";
    String first = template.formatted(TIME_MILLIS, 1, 1, "", "a", "").replace("} ", "}\n");
    String second =
        template.formatted(TIME_MILLIS, count, price, "", name, "").replace("} ", "}\n");
    assertThat(listValidRows(parseBody(InputFormat.NDJSON, "{" + first + "{" + second)))
        .isEqualTo(listValidRows(parseBody(InputFormat.NDJSON, "{" + first + "{\t" + second)));

    // Only the general parser takes a field that starts with padding.
    String field = random.nextBoolean() ? "\"" + name + "\"" : name.toString();
    String line = TestSources.HEADER + "1,%2$d,%1$s%3$s,%1$s%4$s,%1$s%5$s,1" + "\n".repeat(30);
    assertThat(
            listValidRows(
                parseBody(InputFormat.CSV, line.formatted("", TIME_MILLIS, count, price, field))))
        .isEqualTo(
            listValidRows(
                parseBody(InputFormat.CSV, line.formatted(" ", TIME_MILLIS, count, price, field))));
  }

  /** Returns up to {@code maxDigitCount} digits, which may start with 0 or have a suffix. */
  private static String drawNumber(Random random, int maxDigitCount) {
    StringBuilder text = new StringBuilder(random.nextBoolean() ? "-" : "");
    random.ints(random.nextInt(maxDigitCount + 1), 0, 10).forEach(text::append);
    List<String> suffixes = List.of(".0", ".", "e1", " ");
    return text + (random.nextInt(8) == 0 ? suffixes.get(random.nextInt(suffixes.size())) : "");
  }

  private static List<List<Object>> parseLatin1(String body) {
    return listValidRows(
        BatchParser.parseBatch(InputFormat.NDJSON, body.getBytes(ISO_8859_1), SCHEMA));
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] =
          random.nextBoolean()
              ? (byte) random.nextInt()
              : SYNTAX_BYTES[random.nextInt(SYNTAX_BYTES.length)];
    }
    return random.nextInt(8) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
  }

  private static List<List<Object>> generateRows(Random random) {
    return Stream.generate(() -> generateRow(random)).limit(random.nextInt(1, 8)).toList();
  }

  private static List<Object> generateRow(Random random) {
    int[] name =
        random
            .ints(random.nextInt(1, 20), 0, CODE_POINTS.length)
            .map(index -> CODE_POINTS[index])
            .toArray();
    List<Object> row =
        Arrays.asList(
            random.nextLong() >> random.nextInt(64),
            TIME_MILLIS + random.nextInt(),
            (long) (random.nextInt() >> random.nextInt(32)),
            (long) (random.nextInt() >> random.nextInt(32)),
            new String(name, 0, name.length),
            (long) random.nextInt(2));
    random.ints(random.nextInt(3), 2, row.size()).forEach(column -> row.set(column, null));
    return row;
  }

  private static String writeRows(InputFormat format, List<List<Object>> rows) {
    Stream<Map<String, Object>> records = rows.stream().map(ParserPropertyTest::toRecord);
    return switch (format) {
      case JSON -> MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(records.toList());
      case NDJSON -> records.map(MAPPER::writeValueAsString).collect(Collectors.joining("\n"));
      default ->
          HEADER
              + records.map(ParserPropertyTest::writeCsvRecord).collect(Collectors.joining("\r\n"));
    };
  }

  private static Map<String, Object> toRecord(List<Object> row) {
    Map<String, Object> record = new LinkedHashMap<>();
    NAMES.forEach(name -> record.put(name, row.get(record.size())));
    record.computeIfPresent("price", (_, unscaled) -> BigDecimal.valueOf((Long) unscaled, 2));
    return record;
  }

  private static String writeCsvRecord(Map<String, Object> record) {
    return record.values().stream()
        .map(
            value ->
                value instanceof String text
                    ? '"' + text.replace("\"", "\"\"") + '"'
                    : Objects.toString(value, ""))
        .collect(Collectors.joining(","));
  }
}
