package dev.ridethrough.flink;

import static dev.ridethrough.flink.Workload.DISTRICT_COUNT;
import static dev.ridethrough.flink.Workload.FEEDER_COUNT;
import static dev.ridethrough.flink.Workload.TOP_COUNT;

import java.util.Arrays;

/**
 * The three outputs of one window, mergeable across partitions with disjoint meters. Requires
 * energy_wh >= 1.
 */
@SuppressWarnings("NullAway.Init") // Flink's POJO serializer requires an empty constructor.
public final class WindowSummary {
  public long windowSize;
  public long windowEnd;
  public long[] feederSums;
  public long[] meterCounts;

  /**
   * TOP_COUNT entries per district, ordered by sum descending, then meter_id ascending; meter_id -1
   * is unused.
   */
  public long[] topSums;

  public long[] topMeterIds;

  static WindowSummary createEmpty(long windowSize, long windowEnd) {
    WindowSummary summary = new WindowSummary();
    summary.windowSize = windowSize;
    summary.windowEnd = windowEnd;
    summary.feederSums = new long[FEEDER_COUNT];
    summary.meterCounts = new long[DISTRICT_COUNT];
    summary.topSums = new long[DISTRICT_COUNT * TOP_COUNT];
    summary.topMeterIds = new long[DISTRICT_COUNT * TOP_COUNT];
    Arrays.fill(summary.topMeterIds, -1);
    return summary;
  }

  void offerMeter(int districtId, long meterId, long sum) {
    int firstIndex = districtId * TOP_COUNT;
    int index = firstIndex + TOP_COUNT - 1;
    if (!ranksBefore(meterId, sum, index)) {
      return;
    }
    for (; index > firstIndex && ranksBefore(meterId, sum, index - 1); index--) {
      topSums[index] = topSums[index - 1];
      topMeterIds[index] = topMeterIds[index - 1];
    }
    topSums[index] = sum;
    topMeterIds[index] = meterId;
  }

  private boolean ranksBefore(long meterId, long sum, int index) {
    return sum > topSums[index] || sum == topSums[index] && meterId < topMeterIds[index];
  }

  WindowSummary mergeSummary(WindowSummary other) {
    Arrays.setAll(feederSums, feederId -> feederSums[feederId] + other.feederSums[feederId]);
    Arrays.setAll(
        meterCounts, districtId -> meterCounts[districtId] + other.meterCounts[districtId]);
    for (int index = 0; index < topSums.length; index++) {
      offerMeter(index / TOP_COUNT, other.topMeterIds[index], other.topSums[index]);
    }
    return this;
  }

  String formatRows() {
    String prefix = windowSize + "," + windowEnd;
    StringBuilder rows = new StringBuilder(1 << 19);
    for (int feederId = 0; feederId < FEEDER_COUNT; feederId++) {
      if (feederSums[feederId] > 0) {
        rows.append(prefix)
            .append(",feeder,")
            .append(feederId)
            .append(',')
            .append(feederSums[feederId])
            .append('\n');
      }
    }
    for (int districtId = 0; districtId < DISTRICT_COUNT; districtId++) {
      if (meterCounts[districtId] > 0) {
        rows.append(prefix)
            .append(",distinct,")
            .append(districtId)
            .append(',')
            .append(meterCounts[districtId])
            .append('\n');
      }
    }
    for (int index = 0; index < topSums.length; index++) {
      if (topMeterIds[index] >= 0) {
        rows.append(prefix)
            .append(",top,")
            .append(index / TOP_COUNT)
            .append(',')
            .append(index % TOP_COUNT + 1)
            .append(',')
            .append(topMeterIds[index])
            .append(',')
            .append(topSums[index])
            .append('\n');
      }
    }
    return rows.toString();
  }
}
