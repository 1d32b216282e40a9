package dev.ridethrough.benchmarks.flink;

import java.util.List;

/** The two jobs in benchmarks/flink. Memory sizes are those of one TaskManager. */
record FlinkJob(
    String mainClass, int taskManagerCount, int heapGib, int managedMib, List<String> javaOptions) {
  /** Almost every object lives until its window closes, so survivor spaces only add copying. */
  static final FlinkJob SQL =
      new FlinkJob(
          "dev.ridethrough.flink.SqlJob",
          1,
          30,
          1024,
          List.of("-XX:+AlwaysTenure", "-Xmn6g", "-XX:SurvivorRatio=60"));

  static final FlinkJob HAND_WRITTEN =
      new FlinkJob("dev.ridethrough.flink.DataStreamJob", 4, 2, 64, List.of());

  int getSlotsPerTaskManager() {
    return BaselineReadings.PARTITION_COUNT / taskManagerCount;
  }
}
