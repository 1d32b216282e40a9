package dev.ridethrough.core.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ArrayFootprintTest {
  private static final long MIB = 1 << 20;

  @Test
  void roundsLargeArrayUpToWholeRegions() {
    assertThat(ArrayFootprint.computeBytes(8 * MIB, 16 * MIB)).isEqualTo(16 * MIB);
    assertThat(ArrayFootprint.computeBytes(2 * MIB, MIB)).isEqualTo(3 * MIB);
    assertThat(ArrayFootprint.computeBytes(2 * MIB - 16, MIB)).isEqualTo(2 * MIB);
  }

  @Test
  void dividesRegionAmongArraysThatFitIt() {
    assertThat(ArrayFootprint.computeBytes(6 * MIB, 16 * MIB)).isEqualTo(8 * MIB);
    assertThat(ArrayFootprint.computeBytes(4 * MIB, 16 * MIB)).isEqualTo(16 * MIB / 3);
  }

  @Test
  void countsOnlyContentOfSmallArrayOrWithoutRegions() {
    assertThat(ArrayFootprint.computeBytes(1_000, MIB)).isEqualTo(1_000);
    assertThat(ArrayFootprint.computeBytes(8 * MIB, 0)).isEqualTo(8 * MIB);
  }
}
