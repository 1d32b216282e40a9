package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.Admission;
import dev.ridethrough.gateway.batch.BatchExtent;
import dev.ridethrough.gateway.batch.BatchRequest;
import dev.ridethrough.gateway.batch.BatchResponse;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ResponseClaim;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The responses to committed batches, which their repeats get. No decision of the ledger's state
 * machine depends on it, so gateways may retain different parts of it.
 *
 * <p>A response is in one of four states:
 *
 * <ul>
 *   <li><em>Recent</em>, for {@link #RETENTION_MILLIS} and while it is among the {@link
 *       #MIN_BATCH_COUNT} latest.
 *   <li><em>Required</em>, after that and until its windows are final, unless admitting the repeat
 *       as a new batch gives the same response and results. That holds for a fully accepted batch
 *       of one pane in a job without late blocks: it yields the same blocks, which workers count
 *       once. Such batches therefore cost no memory, however long their pane is.
 *   <li><em>Expired</em>, after that. Only {@link BatchSetBounds} remain. The late rows of a batch
 *       within them are reported as unconfirmed.
 *   <li><em>Evicted</em>, if it was required but exceeded the memory limit. A batch within those
 *       bounds is refused if storing it could change a result.
 * </ul>
 *
 * <p>A snapshot omits the recent responses that will not be required, and lists them as expired. A
 * gateway restores a snapshot that is older than the retention, and gets the recent responses from
 * the entries after it.
 */
public final class ResponseTable {
  /** The active time for which every response is kept, at least. */
  public static final long RETENTION_MILLIS = 600_000;

  /** The count of recent responses at which gateways refuse further deduplicated batches. */
  public static final int MAX_BATCH_COUNT = 6_000_000;

  /** This many of the latest responses are kept, whatever their age. */
  public static final int MIN_BATCH_COUNT = 4_096;

  /**
   * With more responses, a new one is required only until the first of its windows is final. No
   * result depends on it after that, and every snapshot would have to include it.
   */
  static final int MAX_EXTENDED_BATCH_COUNT = 250_000;

  /** Bounds a snapshot at about 90 MB, however large the memory pool is. */
  private static final long MAX_REQUIRED_BYTES = 320L << 20;

  /** A group takes responses for this long. */
  private static final long GENERATION_MILLIS = 60_000;

  /** Exceeds the commands of one entry, so that removal keeps up with any rate of commits. */
  private static final int MAX_REMOVALS_PER_ENTRY = 4_096;

  private record GroupKey(String producerId, boolean isRequired) {}

  private final LedgerTime time;
  private final ResponseIndex index = new ResponseIndex();
  private final RemovedBatches expiredBatches = new RemovedBatches();
  private final RemovedBatches evictedBatches = new RemovedBatches();

  /** Oldest first. */
  private final Deque<ResponseGroup> recentGroups = new ArrayDeque<>();

  /** Oldest first; no queue is empty. */
  private final Map<String, Deque<ResponseGroup>> requiredGroupsByProducerId =
      new LinkedHashMap<>();

  // The current generation's groups, and its distinct responses without rejections.
  private final Map<GroupKey, ResponseGroup> openGroups = new HashMap<>();
  private final Map<BatchResponse, BatchResponse> sharedResponses = new HashMap<>();

  private long generationEndMillis;
  private long addedBatchCount;
  private int recentBatchCount;
  private long finalMillis;

  /** The append time of the first commit without a {@link ResponseClaim}. */
  private long unclaimedFromMillis = Long.MAX_VALUE;

  private @Nullable LegacyBatchBounds legacyBounds;

  public ResponseTable(LedgerTime time) {
    this.time = time;
  }

  public void readFrom(ByteReader reader) {
    addedBatchCount = reader.readVarLong();
    finalMillis = reader.readVarLong();
    unclaimedFromMillis = reader.readSignedVarLong();
    expiredBatches.readFrom(reader);
    evictedBatches.readFrom(reader);
    legacyBounds = reader.readOptional(() -> LegacyBatchBounds.readFrom(reader));
    reader.readList(() -> readGroup(reader)).forEach(this::addRequiredGroup);
    recentGroups.addAll(reader.readList(() -> readGroup(reader)));
    recentBatchCount = recentGroups.stream().mapToInt(ResponseGroup::getBatchCount).sum();
  }

  /** Copies the snapshot's part of the table, and returns its encoder, which any thread may run. */
  public Consumer<ByteWriter> captureSnapshot() {
    RemovedBatches omittedBatches = expiredBatches.copyBatches();
    List<ResponseGroup> recent = new ArrayList<>();
    for (ResponseGroup group : recentGroups) {
      if (group.isRequired(finalMillis) || hasLatestBatch(group)) {
        recent.add(group.copyGroup());
      } else {
        omittedBatches.addBounds(group.getProducerId(), group.getBounds());
      }
    }
    List<ResponseGroup> required = streamRequiredGroups().map(ResponseGroup::copyGroup).toList();
    ByteWriter header = new ByteWriter().writeVarLong(addedBatchCount).writeVarLong(finalMillis);
    omittedBatches.writeTo(header.writeSignedVarLong(unclaimedFromMillis));
    evictedBatches.writeTo(header);
    header.writeOptional(legacyBounds, bounds -> bounds.writeTo(header));
    return writer -> {
      writer.writeRawBytes(header.toByteArray(), 0, header.getLength());
      writer.writeList(required, group -> group.writeTo(writer));
      writer.writeList(recent, group -> group.writeTo(writer));
    };
  }

  public @Nullable BatchResponse findResponse(@Nullable Long batchId) {
    if (batchId == null) {
      return null;
    }
    ResponseGroup group = index.findGroup(batchId);
    return group == null ? null : group.getResponse(batchId);
  }

  /** Returns whether the ledger has counted the rejections of the batch. */
  public boolean isCounted(@Nullable Long batchId) {
    return findResponse(batchId) instanceof BatchResponse response && response.isCounted();
  }

  /** Returns whether a batch without a response may repeat one whose response has been removed. */
  public boolean mayBeRepeat(BatchRequest request, BatchExtent extent, JobPlan plan) {
    return mayContainBatch(expiredBatches, request, extent, plan, _ -> true)
        || mayContainBatch(evictedBatches, request, extent, plan, _ -> true);
  }

  /** The same for a batch without a valid row, which only its sequence can tell from others. */
  public boolean mayRepeatSequence(BatchRequest request) {
    return request.producer() instanceof ProducerHeaders producer
        && producer.sequence() instanceof Long sequence
        && expiredBatches.matchesAnyBounds(
            producer.id(), bounds -> bounds.containsSequence(sequence));
  }

  /**
   * Returns whether a batch without a response may repeat an evicted one, with other blocks than
   * its first attempt. Late blocks have other IDs, so their rows would count twice. A discard can
   * add rows to a block, which workers would drop as a copy.
   */
  public boolean mayConflictWithEvictedBatch(
      BatchRequest request, BatchExtent extent, JobPlan plan, boolean hasLateBlocks) {
    // Without lateness, a response expires while its pane is open. An update may then add lateness.
    LatenessPlan lateness = plan.source().lateness();
    if (hasLateBlocks
        && (lateness == null || lateness.history() != null)
        && mayContainBatch(
            expiredBatches,
            request,
            extent,
            plan,
            bounds -> bounds.getRowsEndMillis() > finalMillis)) {
      return true;
    }
    return mayContainBatch(
        evictedBatches,
        request,
        extent,
        plan,
        bounds ->
            bounds.getRequiredUntilMillis() > finalMillis
                && extent.maxTimeMillis() >= finalMillis
                && (hasLateBlocks
                    || (bounds.mayParseDifferently(plan)
                        && !plan.listDiscardedQueryIndexes().isEmpty())));
  }

  /**
   * Returns null unless the batch may repeat one of an older parser in a pane that is not final.
   */
  public @Nullable LegacyBatchBounds findLegacyBounds(Admission admission) {
    return legacyBounds != null
            && legacyBounds.panesEndMillis() > finalMillis
            && !admission.isRepeat()
            && admission.request().producer() instanceof ProducerHeaders producer
            && producer.sequence() != null
            && admission.extent().minTimeMillis() < legacyBounds.rowsEndMillis()
            && admission.extent().maxTimeMillis() >= finalMillis
        ? legacyBounds
        : null;
  }

  /** Adds a commit that has had its effect, and has acknowledged {@code range}. */
  public void addCommit(LedgerCommand.Commit commit, AcceptedRange range, JobPlan plan) {
    Long batchId = commit.batchId();
    if (batchId == null) {
      return;
    }
    ResponseClaim claim = commit.claim();
    if (claim == null) {
      unclaimedFromMillis = Math.min(unclaimedFromMillis, time.getAppendTimeMillis());
    }
    BatchResponse response =
        new BatchResponse(
            range,
            claim == null ? null : claim.validity(),
            commit.planVersion(),
            claim != null && claim.isUnconfirmed(),
            false);
    ResponseGroup group = index.findGroup(batchId);
    if (group != null) {
      group.updateResponse(batchId, first -> shareResponse(first.mergeAttempt(response)));
      return;
    }
    long requiredUntilMillis = computeRequiredUntil(commit, response, plan);
    String producerId = commit.producer() == null ? "" : commit.producer().id();
    addResponse(producerId, batchId, response, requiredUntilMillis > 0)
        .addCommit(commit, response, requiredUntilMillis);
  }

  public void markCounted(@Nullable Long batchId) {
    if (batchId != null && index.findGroup(batchId) instanceof ResponseGroup group) {
      group.updateResponse(batchId, BatchResponse::markCounted);
    }
  }

  /** Must follow every entry. No later commit acknowledges a row before {@code newFinalMillis}. */
  public void removeExpired(long newFinalMillis) {
    if (newFinalMillis > finalMillis) {
      finalMillis = newFinalMillis;
      streamRequiredGroups()
          .filter(group -> !group.isRequired(finalMillis))
          .forEach(group -> removeGroup(group, expiredBatches));
      for (Deque<ResponseGroup> groups : requiredGroupsByProducerId.values()) {
        groups.removeIf(group -> !group.isRequired(finalMillis));
      }
      requiredGroupsByProducerId.values().removeIf(Deque::isEmpty);
    }
    int minRecentCount = Math.max(0, recentBatchCount - MAX_REMOVALS_PER_ENTRY);
    while (recentBatchCount > minRecentCount
        && recentGroups.getFirst().getExpiryActiveMillis() <= time.getActiveMillis()
        && !hasLatestBatch(recentGroups.getFirst())) {
      ResponseGroup group = recentGroups.removeFirst();
      recentBatchCount -= group.getBatchCount();
      if (group.isRequired(finalMillis)) {
        addRequiredGroup(group);
      } else {
        removeGroup(group, expiredBatches);
      }
    }
    index.continueRemoval(MAX_REMOVALS_PER_ENTRY);
  }

  /**
   * Evicts required responses until they fit {@code maxBytes}. It takes the oldest ones of the
   * producer that has the most, because a producer retries its latest batches.
   */
  public void limitRequiredBytes(long maxBytes) {
    long excessBytes =
        sumHeapBytes(streamRequiredGroups()) - Math.min(maxBytes, MAX_REQUIRED_BYTES);
    if (excessBytes <= 0) {
      return;
    }
    PriorityQueue<Deque<ResponseGroup>> largestFirst =
        new PriorityQueue<>(Comparator.comparingInt(groups -> -groups.size()));
    largestFirst.addAll(requiredGroupsByProducerId.values());
    while (excessBytes > 0) {
      Deque<ResponseGroup> groups = largestFirst.remove();
      ResponseGroup oldest = groups.removeFirst();
      excessBytes -= oldest.estimateHeapBytes();
      removeGroup(oldest, evictedBatches);
      largestFirst.add(groups);
    }
    requiredGroupsByProducerId.values().removeIf(Deque::isEmpty);
  }

  public boolean hasRequiredResponses() {
    return !requiredGroupsByProducerId.isEmpty();
  }

  public boolean isFull() {
    return recentBatchCount >= MAX_BATCH_COUNT;
  }

  public long getUnclaimedFromMillis() {
    return unclaimedFromMillis;
  }

  public long estimateHeapBytes() {
    return sumHeapBytes(Stream.concat(recentGroups.stream(), streamRequiredGroups()))
        + expiredBatches.estimateHeapBytes()
        + evictedBatches.estimateHeapBytes();
  }

  /** Adds the response to a new batch, and returns the bounds to which the caller must add it. */
  BatchSetBounds addResponse(
      String producerId, long batchId, BatchResponse response, boolean isRequired) {
    if (time.getActiveMillis() >= generationEndMillis) {
      generationEndMillis = time.getActiveMillis() + GENERATION_MILLIS;
      openGroups.clear();
      sharedResponses.clear();
    }
    GroupKey key = new GroupKey(producerId, isRequired);
    ResponseGroup group = openGroups.get(key);
    if (group == null || group.getBatchCount() == ResponseGroup.MAX_BATCH_COUNT) {
      group = new ResponseGroup(producerId, generationEndMillis + RETENTION_MILLIS);
      openGroups.put(key, group);
      recentGroups.addLast(group);
    }
    group.addResponse(batchId, shareResponse(response), ++addedBatchCount);
    index.putBatch(batchId, group);
    recentBatchCount++;
    return group.getBounds();
  }

  void setLegacyBounds(LegacyBatchBounds bounds) {
    legacyBounds = bounds;
  }

  /** Adds batches of any producer that are known only by their bounds. */
  void addUnknownBatches(BatchSetBounds bounds) {
    (bounds.getRequiredUntilMillis() > 0 ? evictedBatches : expiredBatches).addBounds("", bounds);
  }

  private long computeRequiredUntil(
      LedgerCommand.Commit commit, BatchResponse response, JobPlan plan) {
    long endMillis = commit.getPanesEndMillis();
    // A repeat would be late once its first window is final, although a later one is not.
    long lastEndMillis = endMillis == 0 ? 0 : plan.findLastActiveEnd(endMillis - 1);
    if (lastEndMillis > endMillis
        && plan.getLastWindowEnd(lastEndMillis - 1) >= endMillis
        && index.countBatches() < MAX_EXTENDED_BATCH_COUNT) {
      return lastEndMillis;
    }
    boolean isReproducible =
        endMillis == 0
            || (response.acceptsAllRows()
                && !plan.hasLateBlocks()
                && !commit.storedBefore(plan.getLastWindowEnd(endMillis - 1)));
    return isReproducible ? 0 : endMillis;
  }

  private static boolean mayContainBatch(
      RemovedBatches batches,
      BatchRequest request,
      BatchExtent extent,
      JobPlan plan,
      Predicate<BatchSetBounds> filter) {
    return request.producer() instanceof ProducerHeaders producer
        && producer.sequence() instanceof Long sequence
        && batches.matchesAnyBounds(
            producer.id(),
            bounds -> bounds.mayContainBatch(sequence, extent, plan) && filter.test(bounds));
  }

  private static long sumHeapBytes(Stream<ResponseGroup> groups) {
    return groups.mapToLong(ResponseGroup::estimateHeapBytes).sum();
  }

  private Stream<ResponseGroup> streamRequiredGroups() {
    return requiredGroupsByProducerId.values().stream().flatMap(Deque::stream);
  }

  private ResponseGroup readGroup(ByteReader reader) {
    ResponseGroup group = ResponseGroup.readFrom(reader, this::shareResponse);
    group.forEachBatchId(batchId -> index.putBatch(batchId, group));
    return group;
  }

  private BatchResponse shareResponse(BatchResponse response) {
    return response.acceptsAllRows()
        ? sharedResponses.computeIfAbsent(response, _ -> response)
        : response;
  }

  private boolean hasLatestBatch(ResponseGroup group) {
    return group.getLastBatchNumber() > addedBatchCount - MIN_BATCH_COUNT;
  }

  /** Merges small groups, so that a producer with few batches does not need one for each minute. */
  private void addRequiredGroup(ResponseGroup group) {
    Deque<ResponseGroup> groups =
        requiredGroupsByProducerId.computeIfAbsent(group.getProducerId(), _ -> new ArrayDeque<>(1));
    ResponseGroup last = groups.peekLast();
    if (last != null
        && last.getBatchCount() + group.getBatchCount() <= ResponseGroup.MAX_BATCH_COUNT) {
      last.addGroup(group);
      group.forEachBatchId(batchId -> index.putBatch(batchId, last));
    } else {
      groups.addLast(group);
    }
  }

  private void removeGroup(ResponseGroup group, RemovedBatches target) {
    target.addBounds(group.getProducerId(), group.getBounds());
    index.scheduleRemoval(group);
  }
}
