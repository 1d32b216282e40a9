package dev.ridethrough.core.block;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.BitSet;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SequenceRangesTest {
  @Property(seed = "1", tries = 300)
  void removesLikeBitSet(@ForAll long bits, @ForAll long removedBits) {
    SequenceRanges ranges = convertBits(bits);
    ranges.removeAll(convertBits(removedBits));
    assertThat(ranges).isEqualTo(convertBits(bits & ~removedBits));
    assertThat(ranges.countSequences()).isEqualTo(Long.bitCount(bits & ~removedBits));
  }

  private static SequenceRanges convertBits(long bits) {
    SequenceRanges ranges = new SequenceRanges();
    BitSet.valueOf(new long[] {bits}).stream().forEach(index -> ranges.addRange(index, index + 1));
    return ranges;
  }

  @Property(seed = "1", tries = 300)
  void matchesBitSetAfterEncoding(@ForAll long seed) {
    Random random = new Random(seed);
    SequenceRanges ranges = new SequenceRanges();
    BitSet expected = new BitSet();
    for (int step = 0; step < 20; step++) {
      int start = random.nextInt(50);
      int end = start + 1 + random.nextInt(6);
      ranges.addRange(start, end);
      expected.set(start, end);
      ByteWriter writer = new ByteWriter();
      ranges.writeTo(writer);
      assertThat(SequenceRanges.readFrom(new ByteReader(writer.toByteArray()))).isEqualTo(ranges);
      for (int first = 0; first < 60; first++) {
        int count = 1 + random.nextInt(4);
        assertThat(ranges.containsRange(first, first + count))
            .isEqualTo(expected.nextClearBit(first) >= first + count);
      }
    }
  }
}
