package dev.ridethrough.worker.state.measure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.worker.state.array.BitVector;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlotFiltersTest {
  @ParameterizedTest
  @CsvSource({"0, 0", "70, 0.99", "4096, 0.99", "13000, 0", "13000, 0.9375", "13000, 0.99"})
  void addsNonZeroValuesToKnownSlots(int slotCount, double knownShare) {
    SplittableRandom random = new SplittableRandom(1);
    long[] choices = {0, 0, 1, -1, Long.MIN_VALUE};
    long[] values = random.ints(slotCount, 0, choices.length).mapToLong(i -> choices[i]).toArray();
    BitVector slots = new BitVector();
    IntStream.range(0, slotCount)
        .filter(_ -> random.nextDouble() < knownShare)
        .forEach(slots::setBit);
    int[] expected =
        IntStream.range(0, slotCount)
            .filter(slot -> values[slot] != 0 || slots.isSet(slot))
            .toArray();

    SlotFilters.addNonZeroValues(values, slots);

    assertThat(slots.listIndexes()).isEqualTo(expected);
  }
}
