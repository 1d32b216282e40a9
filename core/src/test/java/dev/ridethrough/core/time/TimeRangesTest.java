package dev.ridethrough.core.time;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class TimeRangesTest {
  private static final int LIMIT = 40;

  @Property(seed = "1", tries = 500)
  void matchesBitSetUnderSetOperations(@ForAll long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    TimeRanges left = createRanges(random);
    TimeRanges right = createRanges(random);
    BitSet union = toBits(left);
    union.or(toBits(right));
    BitSet difference = toBits(left);
    difference.andNot(toBits(right));
    BitSet intersection = toBits(left);
    intersection.and(toBits(right));

    assertThat(left.addRanges(right)).isEqualTo(toRanges(union));
    assertThat(left.subtractRanges(right)).isEqualTo(toRanges(difference));
    assertThat(left.intersectRanges(right)).isEqualTo(toRanges(intersection));
    assertThat(right.containsAll(left)).isEqualTo(difference.isEmpty());
    assertThat(left.containsAny(right)).isEqualTo(!intersection.isEmpty());
    assertThat(TimeRanges.computeUnion(Stream.of(left, right))).isEqualTo(toRanges(union));
    assertThat(left.sumLengths()).isEqualTo(toBits(left).cardinality());
    assertThat(left.findFirstAbsent(5)).isEqualTo(toBits(left).nextClearBit(5));
  }

  private static TimeRanges createRanges(SplittableRandom random) {
    TimeRanges ranges = TimeRanges.EMPTY;
    for (int count = random.nextInt(6); count > 0; count--) {
      int start = random.nextInt(LIMIT);
      ranges = ranges.addRanges(TimeRanges.of(start, start + random.nextInt(8)));
    }
    return ranges;
  }

  private static BitSet toBits(TimeRanges ranges) {
    BitSet bits = new BitSet();
    ranges.ranges().forEach(range -> bits.set((int) range.startMillis(), (int) range.endMillis()));
    return bits;
  }

  private static TimeRanges toRanges(BitSet bits) {
    List<TimeRange> ranges = new ArrayList<>();
    for (int start = bits.nextSetBit(0);
        start >= 0;
        start = bits.nextSetBit(bits.nextClearBit(start))) {
      ranges.add(new TimeRange(start, bits.nextClearBit(start)));
    }
    return new TimeRanges(ranges);
  }
}
