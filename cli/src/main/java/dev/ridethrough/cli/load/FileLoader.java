package dev.ridethrough.cli.load;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Sends prepared input to a job, resuming where an earlier run stopped.
 *
 * <p>Groups of batches go out in event-time order, one at a time, so at any interruption no unsent
 * record is in a window that the sent ones can close. The gateway deduplicates a repeated batch;
 * the progress file only keeps the report right after the gateway has forgotten its answers. See
 * journal/file-ingest.md.
 */
public final class FileLoader {
  private static final long SHUTDOWN_TIMEOUT_SECONDS = 5;
  private static final Duration FAST_BATCH_TIME = Duration.ofMillis(500);

  /** The outcome. {@code resumedCount} of the accepted records were sent by earlier runs. */
  public record Report(LoadProgress progress, long resumedCount, RejectionSummary rejections) {}

  private final RidethroughClient client;
  private final String job;
  private final PreparedInput input;
  private final Path jobDirectory;
  private final String producerId;
  private final Path progressFile;

  /** Held from sending a group until its answers are stored. */
  private final ReentrantLock batchLock = new ReentrantLock(true);

  private LoadProgress progress;
  private long sequence;
  private boolean isLinkFast;

  /** {@code jobDirectory} holds the progress files of this job, and of no other of its name. */
  public FileLoader(
      RidethroughClient client,
      String job,
      PreparedInput input,
      List<InputFile> files,
      Path jobDirectory) {
    this.client = client;
    this.job = job;
    this.input = input;
    this.jobDirectory = jobDirectory;
    producerId = "file-" + input.getContentId();
    progressFile = jobDirectory.resolve(producerId + ".json");
    progress =
        LoadProgress.createInitial(
            files.stream()
                .map(file -> file.path().toAbsolutePath().normalize().toString())
                .toList());
  }

  /** Throws if an earlier, different version of one of the files covered some of the same time. */
  public void checkOverlap() throws IOException {
    if (Files.exists(progressFile) || !Files.isDirectory(jobDirectory)) {
      return;
    }
    try (Stream<Path> paths = Files.list(jobDirectory)) {
      for (Path path : paths.filter(file -> file.toString().endsWith(".json")).toList()) {
        LoadProgress other = readProgress(path).orElseThrow();
        if (other.paths().stream()
                .anyMatch(name -> !name.endsWith("/-") && progress.paths().contains(name))
            && other.acceptedRange().startMillis() <= input.getEventTimes().getMax()
            && input.getEventTimes().getMin() < other.acceptedRange().endMillis()) {
          throw new ConfigurationException(
              ("job=%s already has %d records of the same period from %s, and this input differs"
                      + " from that one, so records in both could be counted twice; load only the"
                      + " new records from another file, or set --allow-overlap")
                  .formatted(job, other.acceptedCount(), String.join(", ", other.paths())));
        }
      }
    }
  }

  public Report loadInput() throws IOException {
    Files.createDirectories(jobDirectory);
    try (FileChannel lockFile =
        FileChannel.open(
            jobDirectory.resolve(producerId + ".lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE)) {
      if (lockFile.tryLock() == null) {
        throw new ConfigurationException("another process is loading this input into job=" + job);
      }
      progress = readProgress(progressFile).orElse(progress);
      long resumedCount = progress.acceptedCount();
      Runtime.getRuntime().addShutdownHook(new Thread(this::awaitBatchInFlight));
      if (progress.nextSequence() == 0) {
        sendInvalidSamples();
      }
      sendValidRecords();
      client.deleteProducer(job, producerId);
      return new Report(
          progress, resumedCount, input.getInvalidSummary().mergeSummary(progress.rejections()));
    }
  }

  /** Builds each group while the previous one is in flight. */
  private void sendValidRecords() throws IOException {
    try (ProgressBar bar = new ProgressBar("Sending", input.getEventTimes().getCount(), "records");
        BackgroundTask sender = new BackgroundTask()) {
      input.forEachGroup(
          group ->
              sender.startTask(
                  () -> {
                    sendUnansweredBatches(group);
                    group.forEach(batch -> bar.addProgress(batch.records().size()));
                  }));
      sender.awaitCompletion();
    }
  }

  /** Uses another producer, because the content ID does not cover the invalid records. */
  private void sendInvalidSamples() {
    List<byte[]> bodies = input.listInvalidBodies();
    String sampleProducerId = producerId + "-invalid";
    for (int index = 0; index < bodies.size(); index++) {
      client.sendBatch(
          job,
          new EncodedBatch(
              sampleProducerId, index, null, input.getContentType(), bodies.get(index)));
    }
    if (!bodies.isEmpty()) {
      client.deleteProducer(job, sampleProducerId);
    }
  }

  private void sendUnansweredBatches(List<PreparedInput.Batch> group) {
    int answeredCount = Math.clamp(progress.nextSequence() - sequence, 0, group.size());
    sequence += group.size();
    if (answeredCount == group.size()) {
      return;
    }
    List<PreparedInput.Batch> batches = group.subList(answeredCount, group.size());
    batchLock.lock();
    try {
      JsonFiles.writeFile(progressFile, LoadProgress.FORMAT_VERSION, progress.markInFlight());
      progress = progress.addReplies(batches, sendBatches(batches));
      JsonFiles.writeFile(progressFile, LoadProgress.FORMAT_VERSION, progress);
    } finally {
      batchLock.unlock();
    }
  }

  /** Concurrent uploads share the link, so on a slow one they would all exceed their timeout. */
  private List<BatchReply> sendBatches(List<PreparedInput.Batch> batches) {
    long startNanos = System.nanoTime();
    List<BatchReply> replies =
        IntStream.range(0, batches.size())
            .mapToObj(
                index ->
                    new EncodedBatch(
                        producerId,
                        progress.nextSequence() + index,
                        null,
                        input.getContentType(),
                        batches.get(index).body()))
            .gather(
                Gatherers.mapConcurrent(
                    isLinkFast ? batches.size() : 1, batch -> client.sendBatch(job, batch)))
            .toList();
    isLinkFast = System.nanoTime() - startNanos < batches.size() * FAST_BATCH_TIME.toNanos();
    return replies;
  }

  /** Lets Ctrl-C store the answers to the group in flight, and keeps the next from being sent. */
  private void awaitBatchInFlight() {
    try {
      if (!batchLock.tryLock(SHUTDOWN_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        System.err.println("Stopped with a batch in flight. Run the same command to resume.");
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static Optional<LoadProgress> readProgress(Path file) {
    return JsonFiles.readFile(file, LoadProgress.FORMAT_VERSION, LoadProgress.class);
  }
}
