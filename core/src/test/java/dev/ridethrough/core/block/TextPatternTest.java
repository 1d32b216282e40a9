package dev.ridethrough.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class TextPatternTest {
  private static final ColumnType TEXT = ColumnType.of(ColumnType.Kind.VARCHAR);
  private static final List<Column> SCHEMA = List.of(new Column("id", TEXT));
  private static final List<String> ALPHABETS =
      List.of(
          "-",
          "x",
          "M",
          "01",
          "0123456789",
          "0123456789abcdef",
          "0123456789ABCDEF",
          "09afAF",
          "0fg",
          "9:`a",
          "@AF",
          "äö",
          "\0\177 ");

  /** A block with the strings FDR-00000 to FDR-00063. */
  private static final String VERSION_4_SAMPLE =
      "040137f536c4000000000000000000000000000000000000000000000000000000000000000000000000"
          + "0000000000000001400202000000000000000000000000000000074644522d3030303000000000000000"
          + "000f00000000000000300000000000000012000008000810182028303840480109111921293139414902"
          + "0a121a222a323a424a030b131b232b333b434b040c141c242c343c444c050d151d252d353d454d060e16"
          + "1e0000000000000000";

  @Property(seed = "1", tries = 500)
  void restoresEveryString(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> alphabets = new ArrayList<>();
    for (int length = random.nextInt(66); alphabets.size() < length; ) {
      String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
      IntStream.rangeClosed(0, random.nextInt(10)).forEach(_ -> alphabets.add(alphabet));
    }
    int minLength = random.nextBoolean() ? alphabets.size() : random.nextInt(alphabets.size() + 1);
    boolean hasNulls = random.nextInt(4) == 0;
    List<String> values = new ArrayList<>();
    for (int count = random.nextInt(1, 1_500); values.size() < count; ) {
      StringBuilder text = new StringBuilder();
      for (String alphabet :
          alphabets.subList(0, random.nextInt(minLength, alphabets.size() + 1))) {
        text.append(alphabet.charAt(random.nextInt(alphabet.length())));
      }
      values.add(hasNulls && random.nextInt(10) == 0 ? null : text.toString());
    }

    Block block = PlainBlocks.decodeBlock(SCHEMA, encodeBlock(values));

    ColumnVector copy = PlainBlocks.copyColumn(block, 0, TEXT, 0);
    assertThat(IntStream.range(0, values.size()).mapToObj(copy::getValue).toList())
        .isEqualTo(values);
    int row = random.nextInt(values.size());
    assertThat(block.getValue(0, row)).isEqualTo(values.get(row));
    assertThat(readSlices(block, row))
        .isEqualTo(values.stream().map(value -> Objects.requireNonNullElse(value, "")).toList());
  }

  @Test
  void storesFourBitsForEachDigit() {
    assertThat(measureBytesPerRow(random -> "MTR-%08d".formatted(random.nextInt(100_000_000))))
        .isBetween(4.0, 4.1);
    assertThat(measureBytesPerRow(random -> "%016X".formatted(random.nextLong())))
        .isBetween(8.0, 8.1);
    assertThat(measureBytesPerRow(random -> new UUID(random.nextLong(), random.nextLong()) + ""))
        .isBetween(16.0, 18.1);
    assertThat(measureBytesPerRow(random -> "customer-" + random.nextInt(1_000_000)))
        .isBetween(3.0, 4.5);
  }

  @Test
  void keepsItsVersionAndChecksumWhenItIsLabelledAsLate() {
    byte[] bytes = encodeBlock(listFeederIds());

    InputRecordCodec.labelBlock(bytes, new Series(1, 2, 3), 4, 5);

    assertThat(bytes[0]).isEqualTo((byte) 4);
    assertThat(PlainBlocks.decodeBlock(SCHEMA, bytes).getValue(0, 63)).isEqualTo("FDR-00063");
  }

  @Test
  void readsTheSampleOfVersion4() {
    assertThat(HexFormat.of().formatHex(encodeBlock(listFeederIds()))).isEqualTo(VERSION_4_SAMPLE);
    Block block = PlainBlocks.decodeBlock(SCHEMA, HexFormat.of().parseHex(VERSION_4_SAMPLE));

    assertThat(readSlices(block, 7)).isEqualTo(listFeederIds());
  }

  private static List<String> listFeederIds() {
    return IntStream.range(0, 64).mapToObj("FDR-%05d"::formatted).toList();
  }

  private static double measureBytesPerRow(Function<Random, String> generator) {
    Random random = new Random(1);
    return encodeBlock(Stream.generate(() -> generator.apply(random)).limit(5_000).toList()).length
        / 5_000.0;
  }

  private static byte[] encodeBlock(List<String> values) {
    ColumnVector column = new ColumnVector(TEXT, 0);
    values.forEach(column::appendValue);
    BlockWriter writer = new BlockWriter(List.of(column), new int[values.size()], 0);
    writer.findTextPatterns();
    int[] rows = IntStream.range(0, values.size()).toArray();
    return writer.writeBlocks(List.of(new BlockWriter.Part(0, 0, Long.MAX_VALUE, rows))).getFirst();
  }

  /** Reads the block as a worker does, in two slices. */
  private static List<String> readSlices(Block block, int splitRow) {
    ColumnQueue queue = new ColumnQueue(SCHEMA, 0);
    queue.appendSlice(block, 0, splitRow);
    queue.appendSlice(block, splitRow, block.getRowCount() - splitRow);
    long[] ends = new long[block.getRowCount()];
    queue.readValues(0, 2, ends);
    List<String> values = new ArrayList<>();
    int start = queue.getTextOffset(0);
    for (long end : ends) {
      values.add(new String(queue.getTextBytes(), start, (int) end - start, UTF_8));
      start = (int) end;
    }
    return values;
  }
}
