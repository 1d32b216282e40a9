package dev.ridethrough.simulation.stored;

import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.log.TopicSpec;
import dev.ridethrough.core.log.Topics;
import dev.ridethrough.simulator.SimulatedBroker;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.simulator.StoredPartition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A file with a line for each retained record: topic, partition, offset, timestamp and Base64. */
final class LogSample {
  static final Path DIRECTORY = Path.of("src/test/resources/stored-formats");

  private LogSample() {}

  static List<Path> listSamples(Path directory) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  static void writeSample(SimulatedBroker broker, Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    for (LogPartition partition : broker.listPartitions()) {
      StoredPartition stored = broker.findPartition(partition);
      var range = stored.getOffsetRange();
      for (long offset = range.startOffset(); offset < range.endOffset(); offset++) {
        LogRecord record = stored.getRecord(offset);
        String value = Base64.getEncoder().encodeToString(record.value());
        lines.add(
            "%s %d %d %d %s"
                .formatted(
                    partition.topic(), partition.index(), offset, record.timestampMillis(), value));
      }
    }
    Files.createDirectories(file.getParent());
    Files.write(file, lines);
  }

  static SimulatedCluster loadCluster(Path file) throws IOException {
    return loadCluster(file, 2);
  }

  /** {@code seed} must differ from those that wrote the sample, as it decides the writers' IDs. */
  static SimulatedCluster loadCluster(Path file, long seed) throws IOException {
    SimulatedCluster cluster = new SimulatedCluster(seed);
    UUID jobId =
        Files.readAllLines(file).stream()
            .flatMap(line -> Topics.findJobId(line.split(" ", -1)[0]).stream())
            .findFirst()
            .orElseThrow();
    cluster.getBroker().createTopic(new TopicSpec(Topics.CONTROL.topic(), 1, true));
    Topics.listJobTopics(jobId, 2).forEach(cluster.getBroker()::createTopic);
    long latestMillis = loadSample(cluster.getBroker(), file);
    cluster.getScheduler().runFor(latestMillis - cluster.getScheduler().getEpochMillis() + 60_000);
    return cluster;
  }

  /** Fills empty topics, and returns the latest timestamp. */
  private static long loadSample(SimulatedBroker broker, Path file) throws IOException {
    long latestMillis = 0;
    for (String line : Files.readAllLines(file)) {
      String[] fields = line.split(" ", -1);
      LogRecord record =
          new LogRecord(
              Long.parseLong(fields[2]),
              Long.parseLong(fields[3]),
              Base64.getDecoder().decode(fields[4]));
      broker.createTopic(
          new TopicSpec(
              fields[0], Integer.parseInt(fields[1]) + 1, !Topics.isBlockTopic(fields[0])));
      broker
          .findPartition(new LogPartition(fields[0], Integer.parseInt(fields[1])))
          .restoreRecord(record);
      latestMillis = Math.max(latestMillis, record.timestampMillis());
    }
    return latestMillis;
  }
}
