package dev.ridethrough.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.expression.Values;
import dev.ridethrough.core.plan.ColumnType;
import java.math.BigDecimal;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyOrderTest {
  private static final int ROW_COUNT = 5_000;
  private static final List<String> PARTS =
      List.of("", "\0", "a", "abcdefg", "\u00e9", "\uffff", "\ud83d\ude00");
  private static final List<Long> NUMBERS = List.of(Long.MIN_VALUE, -1L, 0L, 256L, Long.MAX_VALUE);

  private final Random random = new Random(1);

  @Test
  void ordersAndGroupsRowsAsAStableSortOfTheirValuesDoes() {
    Object[] texts = Stream.generate(this::drawText).limit(ROW_COUNT).toArray();
    Object[] numbers = Stream.generate(this::drawNumber).limit(ROW_COUNT).toArray();
    Comparator<Integer> comparator =
        Comparator.<Integer, Object>comparing(row -> texts[row], Values::compareValues)
            .thenComparing(row -> numbers[row], Values::compareValues);
    List<Integer> expected = IntStream.range(0, ROW_COUNT).boxed().sorted(comparator).toList();

    KeyOrder order =
        KeyOrder.sortRows(
            List.of(
                ServedColumn.readColumn(
                    row -> texts[row], ColumnType.of(ColumnType.Kind.VARCHAR), ROW_COUNT),
                ServedColumn.readColumn(
                    row -> numbers[row], ColumnType.of(ColumnType.Kind.BIGINT), ROW_COUNT)),
            ROW_COUNT);

    assertThat(IntStream.of(order.rows()).boxed().toList()).isEqualTo(expected);
    assertThat(order.groupStarts().stream().toArray())
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .filter(
                    index ->
                        index == 0
                            || comparator.compare(expected.get(index - 1), expected.get(index))
                                != 0)
                .toArray());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 55})
  void ordersManySignedNumbersStably(int shift) {
    long[] numbers = random.longs(ROW_COUNT).map(number -> number >> shift).toArray();

    KeyOrder order =
        KeyOrder.sortRows(
            List.of(
                ServedColumn.readColumn(
                    row -> BigDecimal.valueOf(numbers[row]),
                    ColumnType.of(ColumnType.Kind.BIGINT),
                    ROW_COUNT)),
            ROW_COUNT);

    assertThat(IntStream.of(order.rows()).boxed().toList())
        .isEqualTo(
            IntStream.range(0, ROW_COUNT)
                .boxed()
                .sorted(Comparator.comparingLong(row -> numbers[row]))
                .toList());
  }

  private Object drawText() {
    return random.nextInt(20) == 0
        ? null
        : String.join("", random.ints(3, 0, PARTS.size()).mapToObj(PARTS::get).toList());
  }

  private Object drawNumber() {
    return random.nextInt(5) == 0
        ? null
        : BigDecimal.valueOf(NUMBERS.get(random.nextInt(NUMBERS.size())));
  }
}
