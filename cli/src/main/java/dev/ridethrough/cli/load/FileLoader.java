package dev.ridethrough.cli.load;

import dev.ridethrough.client.BatchReply;
import dev.ridethrough.client.ClientException;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.deduplication.StoredLoad;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.channels.FileChannel;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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

  /** Gateways keep a batch's answer for somewhat longer than this. */
  private static final Duration ANSWER_RETENTION = Duration.ofMinutes(9);

  private static final String TRUST_REMEDY =
      "with source.mode: backfill, a load closes no window, since a record with a wrong later time"
          + " would make later loads late; if the times are right, run the command again with"
          + " --trust-times";

  /** The outcome. {@code resumedCount} of the accepted records were sent by earlier runs. */
  public record Report(LoadProgress progress, long resumedCount, RejectionSummary rejections) {}

  private final RidethroughClient client;
  private final FullLogMonitor logMonitor;
  private final String job;
  private final PreparedInput input;
  private final List<InputFile> files;
  private final ProgressDirectory directory;
  private final Map<String, LoadProgress> earlierLoads;
  private final boolean trustsTimes;
  private final String contentId;
  private final String producerId;

  /** Held from sending a group until its answers are stored. */
  private final ReentrantLock batchLock = new ReentrantLock(true);

  private LoadProgress progress;
  private InstantSource clock = InstantSource.system();
  private long sequence;
  private long recordCount;
  private boolean isLinkFast;
  private boolean checksOverlap;
  private boolean hasSentBatch;

  /** What the job had of this input when this run began. */
  private StoredLoad storedLoad = new StoredLoad(0, 0, 0, 0);

  /**
   * With {@code trustsTimes}, it closes windows also in a job with {@code source.mode: backfill}.
   * {@code probeClient} has a short retry timeout.
   */
  public FileLoader(
      RidethroughClient client,
      RidethroughClient probeClient,
      String job,
      PreparedInput input,
      List<InputFile> files,
      ProgressDirectory directory,
      boolean trustsTimes)
      throws IOException {
    this.client = client;
    logMonitor = new FullLogMonitor(probeClient, job);
    this.job = job;
    this.trustsTimes = trustsTimes;
    this.input = input;
    this.files = files;
    this.directory = directory;
    earlierLoads = directory.readAllProgress();
    contentId = chooseContentId(input, earlierLoads);
    LoadProgress stored = earlierLoads.get(contentId);
    producerId =
        stored == null
            ? new ProducerIdSelector(client, job).selectProducerId(input, probeClient)
            : Objects.requireNonNullElse(
                stored.producerId(), StoredLoad.PRODUCER_PREFIX + contentId);
    input.setBatchSize(BatchSize.fromProducerId(producerId));
    progress =
        LoadProgress.createInitial(
            files.stream()
                .map(file -> file.path().toAbsolutePath().normalize().toString())
                .toList(),
            input.getFingerprint(),
            producerId);
  }

  /**
   * Throws if two files share a record, or if a file has changed since its load. {@link #loadInput}
   * then throws if another load may have a record too.
   */
  public void checkOverlap() throws IOException {
    checksOverlap = true;
    if (earlierLoads.containsKey(contentId)) {
      return;
    }
    input.checkFileOverlap();
    for (LoadProgress other : earlierLoads.values()) {
      if (other.paths().stream()
              .anyMatch(name -> !name.endsWith("/-") && progress.paths().contains(name))
          && other.mayCoverTimes(input.getEventTimes().getMin(), input.getEventTimes().getMax())) {
        throw new ConfigurationException(
            ("job=%s has already been sent records of the same period from %s, and this input"
                    + " differs from that one, so records in both could be counted twice; load only"
                    + " the new records from another file, or set --allow-overlap")
                .formatted(job, String.join(", ", other.paths())));
      }
    }
  }

  public Report loadInput() throws IOException {
    if (!trustsTimes
        && input.findWatermark() instanceof LoadWatermark watermark
        && watermark.mayExceedLog()) {
      throw new ConfigurationException(
          "nothing was sent, because the input may exceed source.max_log_size; " + TRUST_REMEDY);
    }
    try (FileChannel lockFile = directory.openLockFile(contentId)) {
      if (lockFile.tryLock() == null) {
        throw new ConfigurationException("another process is loading this input into job=" + job);
      }
      storedLoad = fetchStoredLoad();
      LoadProgress stored = directory.readProgress(contentId).orElse(null);
      if (stored != null && !isAheadOfJob(stored)) {
        progress = stored.reorderFiles(input.getFingerprint());
      }
      LoadRegistrar registrar = new LoadRegistrar(client, job, producerId, input, directory);
      registrar.registerLoad(
          checksOverlap,
          progress.inFlight()
              || progress.nextSequence() > 0
              || storedLoad.computeEndSequence() > 0);
      long resumedCount = progress.acceptedCount();
      Runtime.getRuntime().addShutdownHook(new Thread(this::awaitBatchInFlight));
      if (progress.nextSequence() == 0) {
        sendInvalidSamples();
      }
      sendValidRecords();
      client.deleteProducer(job, producerId);
      registrar.storeHashes(progress.acceptedRange());
      return new Report(
          progress, resumedCount, input.getInvalidSummary().mergeSummary(progress.rejections()));
    }
  }

  void setClock(InstantSource clock) {
    this.clock = clock;
  }

  /** An added column can change the text of unsent records, and with it the input's own ID. */
  private static String chooseContentId(PreparedInput input, Map<String, LoadProgress> loads) {
    if (!loads.containsKey(input.getContentId())) {
      for (Map.Entry<String, LoadProgress> load : loads.entrySet()) {
        InputFingerprint fingerprint = load.getValue().fingerprint();
        if (fingerprint != null && fingerprint.hasSameFiles(input.getFingerprint())) {
          return load.getKey();
        }
      }
    }
    return input.getContentId();
  }

  /** Returns whether a restore of the cluster has discarded batches that {@code stored} lists. */
  private boolean isAheadOfJob(LoadProgress stored) throws IOException {
    boolean mayBeForgotten =
        storedLoad.computeEndSequence() == 0
            && storedLoad.commitTimeMillis() > 0
            && directory.readModificationMillis(contentId)
                <= storedLoad.commitTimeMillis() + EventTimeSummary.CLOCK_TOLERANCE_MILLIS;
    // The ledger has no record of a load that began with progress format 1.
    return stored.producerId() != null
        && !mayBeForgotten
        && storedLoad.nextSequence() < stored.nextSequence();
  }

  /**
   * Throws if the job may have the batch with another body. A stored batch can reach beyond a later
   * update's boundary, with records that were rejected.
   */
  private void checkRepeatedBatch(long batchSequence, PreparedInput.Batch batch) {
    if (checksOverlap
        && batchSequence < storedLoad.computeEndSequence()
        && input.mayDifferFromVersion(batch, storedLoad.planVersion())) {
      throw new ConfigurationException(
          ("job=%s was sent this input before an added column changed its records, so those of"
                  + " batch=%d could be counted twice; give that load's --state-dir, or set"
                  + " --allow-overlap")
              .formatted(job, batchSequence));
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
    checkAnsweredCount();
  }

  /** Uses another producer, because the content ID does not cover the invalid records. */
  private void sendInvalidSamples() {
    List<byte[]> bodies = input.listInvalidBodies();
    String sampleProducerId = producerId + "-invalid";
    if (!bodies.isEmpty()) {
      declareFirstTime(input.getEventTimes().getMin());
    }
    for (int index = 0; index < bodies.size(); index++) {
      var batch =
          new EncodedBatch(
              sampleProducerId, index, null, input.getContentType(), bodies.get(index));
      BatchReply reply = sendUnlessJobIsFull(() -> client.sendBatch(job, batch));
      if (reply.acceptedCount() > 0) {
        throw new ConfigurationException(
            "job=%s has accepted %d records that were invalid when the input was read, so it was updated meanwhile or runs another release; no other record was sent"
                .formatted(job, reply.acceptedCount()));
      }
    }
    if (!bodies.isEmpty()) {
      client.deleteProducer(job, sampleProducerId);
    }
  }

  private void sendUnansweredBatches(List<PreparedInput.Batch> group) {
    int answeredCount = Math.clamp(progress.nextSequence() - sequence, 0, group.size());
    sequence += group.size();
    recordCount += countRecords(group.subList(0, answeredCount));
    if (answeredCount == group.size()) {
      return;
    }
    List<PreparedInput.Batch> batches = group.subList(answeredCount, group.size());
    checkAnsweredCount();
    if (!progress.hasInFlight(batches)) {
      checkNewBodies(batches);
    }
    recordCount += countRecords(batches);
    batchLock.lock();
    try {
      LoadProgress inFlight = progress.markInFlight(batches);
      directory.writeProgress(contentId, inFlight);
      Instant expiry = clock.instant().plus(ANSWER_RETENTION);
      List<BatchReply> replies = sendUnlessOutdated(batches);
      // The first answer may have expired since an earlier run, or a suspension of this process.
      boolean mayBeCounted =
          progress.nextSequence() < storedLoad.computeEndSequence()
              || (clock.instant().isAfter(expiry)
                  && replies.stream().anyMatch(BatchReply::followsUnknownAttempt));
      progress = (mayBeCounted ? inFlight : progress).addReplies(batches, replies);
      directory.writeProgress(contentId, progress);
    } finally {
      batchLock.unlock();
    }
  }

  /**
   * An added column changes converted Arrow records from its boundary on. After that update, the
   * ledger refuses any attempt that has such records without the column, so only its commits
   * matter.
   */
  private void checkNewBodies(List<PreparedInput.Batch> batches) {
    if (progress.inFlightChecksum() != null && files.getFirst().format() != InputFormat.ARROW) {
      throw new ConfigurationException(
          "the batches that were in flight when an earlier run stopped differ now, as after an"
              + " update, and could be counted twice; nothing was sent. Load only the missing"
              + " records from another file, with --allow-overlap");
    }
    for (int index = 0; index < batches.size(); index++) {
      checkRepeatedBatch(progress.nextSequence() + index, batches.get(index));
    }
  }

  /**
   * Earlier loads without watermarks may have filled the job, which then refuses records. Must
   * follow every check that can refuse this load.
   */
  private void declareFirstTime(long firstMillis) {
    if (firstMillis < clock.millis()
        && findWatermark(0, firstMillis) instanceof Instant watermark) {
      client.sendHeartbeat(job, producerId, watermark);
    }
  }

  /** A load that withholds its watermarks frees no input, so its retries would not succeed. */
  private <T> T sendUnlessJobIsFull(Supplier<T> request) {
    if (trustsTimes || input.findWatermark() == null) {
      return request.get();
    }
    try {
      return logMonitor.runRequest(request::get, TRUST_REMEDY);
    } catch (ClientException cause) {
      if (cause.getStatusCode().isPresent()) {
        throw cause;
      }
      // The retry timeout has elapsed, as at a limit that the status does not report.
      throw new ConfigurationException(
          "%s. The job may be full: %s".formatted(cause.getMessage(), TRUST_REMEDY), cause);
    }
  }

  private StoredLoad fetchStoredLoad() {
    return new ProducerIdSelector(client, job).fetchStoredLoad(producerId);
  }

  /** A group that was refused as a whole may be sent again with an added column. */
  private List<BatchReply> sendUnlessOutdated(List<PreparedInput.Batch> batches) {
    try {
      return sendUnlessJobIsFull(() -> sendBatches(batches));
    } catch (ClientException cause) {
      if (cause.getStatusCode().orElse(0) != HttpURLConnection.HTTP_PRECON_FAILED) {
        throw cause;
      }
      if (fetchStoredLoad().computeEndSequence() <= progress.nextSequence()) {
        directory.writeProgress(contentId, progress);
      }
      throw new ConfigurationException(
          "a column was added to job=%s during the load; run the same command again to resume"
              .formatted(job),
          cause);
    }
  }

  private static long countRecords(List<PreparedInput.Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.records().size()).sum();
  }

  /** Throws unless the skipped batches have as many records as those that earlier runs sent. */
  private void checkAnsweredCount() {
    if (recordCount != progress.countAnsweredRecords()) {
      throw new ConfigurationException(
          ("the batches that an earlier run sent had %d records and now have %d, so other records"
                  + " are valid now; nothing was sent. Load only the missing records from another"
                  + " file, with --allow-overlap")
              .formatted(progress.countAnsweredRecords(), recordCount));
    }
  }

  /** Concurrent uploads share the link, so on a slow one they would all exceed their timeout. */
  private List<BatchReply> sendBatches(List<PreparedInput.Batch> batches) {
    long firstMillis = batches.getFirst().records().getFirst().timeMillis();
    if (!hasSentBatch) {
      declareFirstTime(firstMillis);
    }
    hasSentBatch = true;
    long startNanos = System.nanoTime();
    boolean isConcurrent = isLinkFast && input.isWithinOnePane(batches);
    List<BatchReply> replies =
        IntStream.range(0, batches.size())
            .mapToObj(
                index ->
                    new EncodedBatch(
                        producerId,
                        progress.nextSequence() + index,
                        findWatermark(
                            batches.get(index).records().getFirst().timeMillis(),
                            isConcurrent
                                ? firstMillis
                                : batches.get(index).records().getLast().timeMillis()),
                        input.getContentType(),
                        batches.get(index).body()))
            .gather(
                Gatherers.mapConcurrent(
                    isConcurrent ? batches.size() : 1, batch -> client.sendBatch(job, batch)))
            .toList();
    isLinkFast = System.nanoTime() - startNanos < batches.size() * FAST_BATCH_TIME.toNanos();
    return replies;
  }

  private @Nullable Instant findWatermark(long firstMillis, long reachedMillis) {
    return trustsTimes && input.findWatermark() instanceof LoadWatermark watermark
        ? watermark.findWatermark(firstMillis, reachedMillis)
        : null;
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
}
