package dev.ridethrough.generator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class ReadingSourceTest {
  private static final Workload WORKLOAD =
      new Workload(
          new Population(7, 20_000, 100, 10, ReadingSchema.INTEGER_IDS, 15),
          RateProfile.ofConstantRate(20_000),
          2,
          1_000_000,
          100);

  private static final ReadingSource SOURCE = new ReadingSource(WORKLOAD);

  @Test
  void regeneratesEqualBatchFromProducerAndSequence() {
    assertThat(BatchFormat.ARROW.encodeBatch(createBatch(1, 5), ReadingSchema.INTEGER_IDS))
        .isEqualTo(BatchFormat.ARROW.encodeBatch(createBatch(1, 5), ReadingSchema.INTEGER_IDS))
        .isNotEqualTo(BatchFormat.ARROW.encodeBatch(createBatch(0, 5), ReadingSchema.INTEGER_IDS));
  }

  @Test
  void keepsEventTimesWithinBatchBounds() {
    for (long sequence = 0; sequence < 20; sequence++) {
      ReadingBatch batch = createBatch(0, sequence);
      assertThat(batch.rowCount).isEqualTo(1_000);
      long[] times = Arrays.stream(batch.timesMillis, 0, batch.rowCount).sorted().toArray();
      assertThat(times[0]).isGreaterThanOrEqualTo(WORKLOAD.getEarliestTimeMillis(sequence));
      assertThat(times[999]).isLessThan(WORKLOAD.getIntervalStartMillis(sequence + 1));
    }
  }

  @Test
  void delaysGivenShareOfReadingsByUpToMaxDelay() {
    Workload workload =
        new Workload(
            WORKLOAD.population(),
            WORKLOAD.rateProfile(),
            2,
            1_000_000,
            100,
            new LateReadings(3, 60_000));
    ReadingBatch batch = new ReadingBatch();
    new ReadingSource(workload).fillBatch(0, 1_000, batch);

    assertThat(batch.firstLateRow).isEqualTo(970);
    assertThat(Arrays.copyOf(batch.timesMillis, 970))
        .isEqualTo(Arrays.copyOf(createBatch(0, 1_000).timesMillis, 970));
    long[] delaysMillis =
        Arrays.stream(batch.timesMillis, 970, 1_000)
            .map(timeMillis -> workload.getIntervalStartMillis(1_000) - timeMillis)
            .sorted()
            .toArray();
    assertThat(delaysMillis[0]).isLessThan(10_000);
    assertThat(delaysMillis[29]).isBetween(50_000L, 60_000L);
  }

  @Test
  void generatesExportsBusyMetersFeederChangesAndBalancedFeeder() {
    Map<Long, Set<Integer>> feedersByMeter = new HashMap<>();
    int[] readingCounts = new int[20_000];
    long exportCount = 0;
    long balancedNetWh = 0;
    long balancedGrossWh = 0;
    for (long sequence = 0; sequence < 700; sequence++) {
      ReadingBatch batch = createBatch(0, sequence);
      for (int row = 0; row < batch.rowCount; row++) {
        feedersByMeter
            .computeIfAbsent(batch.meterIds[row], _ -> new HashSet<>())
            .add(batch.feederIds[row]);
        readingCounts[batch.meterIndexes[row]]++;
        exportCount += batch.energiesWh[row] < 0 ? 1 : 0;
        if (batch.feederIds[row] == ReadingSource.BALANCED_FEEDER_ID) {
          balancedNetWh += batch.energiesWh[row];
          balancedGrossWh += Math.abs(batch.energiesWh[row]);
        }
      }
    }
    assertThat(feedersByMeter).hasSize(20_000);
    assertThat(feedersByMeter.values()).anyMatch(feeders -> feeders.size() == 2);
    assertThat(readingCounts[0]).isGreaterThan(5 * readingCounts[100]);
    assertThat(exportCount).isBetween(35_000L, 140_000L);
    assertThat(Math.abs(balancedNetWh)).isLessThan(balancedGrossWh / 10);
  }

  @Test
  void rampsRateUpAndDownInEachPeriod() {
    RateProfile profile = new RateProfile(100, 400, 1_000, 30, 20, 500);
    assertThat(
            LongStream.of(0, 1_000, 1_010, 1_040, 1_070, 1_200, 1_540)
                .mapToDouble(profile::getRate))
        .containsExactly(100.0, 100.0, 200.0, 400.0, 200.0, 100.0, 400.0);
  }

  @Test
  void encodesJsonWithAllDigits() {
    ReadingBatch batch = createBatch(0, 0);
    JsonNode rows =
        JsonMapper.shared()
            .readTree(
                new String(BatchFormat.JSON.encodeBatch(batch, ReadingSchema.INTEGER_IDS), UTF_8));
    assertThat(rows.size()).isEqualTo(batch.rowCount);
    assertThat(rows.get(9).get("meter_id").asLong()).isEqualTo(batch.meterIds[9]);
    assertThat(rows.get(9).get("energy_wh").asLong()).isEqualTo(batch.energiesWh[9]);
  }

  @Property(tries = 100, seed = "1")
  void preservesSignedOrderInStringIds(@ForAll long left, @ForAll long right) {
    assertThat(Population.parseMeterId(Population.formatMeterId(left))).isEqualTo(left);
    assertThat(
            Integer.signum(
                Population.formatMeterId(left).compareTo(Population.formatMeterId(right))))
        .isEqualTo(Long.compare(left, right));
  }

  private static ReadingBatch createBatch(int producerIndex, long sequence) {
    ReadingBatch batch = new ReadingBatch();
    SOURCE.fillBatch(producerIndex, sequence, batch);
    return batch;
  }
}
