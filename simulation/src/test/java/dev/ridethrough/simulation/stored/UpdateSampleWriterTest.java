package dev.ridethrough.simulation.stored;

import dev.ridethrough.core.node.NodeIdentity.Role;
import dev.ridethrough.simulator.SimulatedCluster;
import dev.ridethrough.worker.WorkerNode;
import dev.ridethrough.worker.checkpoint.CheckpointPolicy;
import dev.ridethrough.worker.memory.HeapMonitor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes the samples of {@code UpdateFormatsTest}. With {@code samples.previous}, it continues the
 * samples in that directory, as an upgrade does.
 */
@EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+.*")
class UpdateSampleWriterTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-updates");

  static IntStream listSeeds() {
    return IntStream.iterate(Integer.getInteger("samples.first", 0), seed -> seed + 1)
        .limit(Integer.getInteger("samples.count", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void writesSample(int seed) throws IOException {
    String previous = System.getProperty("samples.previous");
    Path directory = DIRECTORY.resolve(System.getProperty("samples.version"));
    Random random = new Random(directory.resolve("seed-" + seed).toString().hashCode());
    SampleCluster sample =
        new SampleCluster(
            previous == null
                ? new SimulatedCluster(1)
                : LogSample.loadCluster(DIRECTORY.resolve(previous).resolve(seed + ".txt")));
    CheckpointPolicy policy =
        seed % 2 == 0 ? new CheckpointPolicy(0, 0, 0, 0, 0, 1 << 20) : CheckpointPolicy.DEFAULT;
    sample.cluster.startProcess(
        "worker",
        Role.WORKER,
        "rack-1",
        environment -> new WorkerNode(environment, HeapMonitor.DISABLED, policy));
    sample.cluster.getScheduler().runFor(2_000);
    List<String> rowTimes =
        previous == null
            ? List.of()
            : Files.readAllLines(DIRECTORY.resolve(previous).resolve(seed + ".rows"));
    RandomUpdateJob job =
        new RandomUpdateJob(sample, random, rowTimes.stream().map(Long::valueOf).toList());
    if (previous == null) {
      job.submitJob();
      if (seed % 8 == 1) {
        job.postRowsDuringUpdate();
      }
      job.updateJob();
    }
    for (int count = random.nextInt(40); count > 0; count--) {
      try {
        job.runStep();
      } catch (CompletionException _) {
        // The release that has a bug may fail a request, which then acknowledges no row.
      }
    }
    if (previous == null ? seed % 4 == 3 : seed % 8 >= 4) {
      sample.replaceRecordsBySnapshots(sample.findJob().getId());
    }
    LogSample.writeSample(sample.cluster.getBroker(), directory.resolve(seed + ".txt"));
    Files.write(
        directory.resolve(seed + ".rows"), job.rowTimes.stream().map(String::valueOf).toList());
  }
}
