package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.ObjectWriter;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.control.CheckpointState;
import dev.ridethrough.core.control.ControlClient;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.checkpoint.CheckpointIndex.Part;
import dev.ridethrough.worker.state.partition.CheckpointCapture;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.StoredRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Writes the checkpoints of one operator in one partition. It stores closed slices as they
 * accumulate. Once a checkpoint is due, it adds the open slice, the late rows and the index in one
 * step, and reports them when they are durable and serve all results.
 */
final class CheckpointWriter {
  /** A candidate that is not verified within this time may be unreadable, and is replaced. */
  private static final long VERIFICATION_TIMEOUT_MILLIS = 30_000;

  private final NodeEnvironment environment;
  private final ControlClient controlClient;
  private final CheckpointPolicy policy;
  private final CheckpointTarget target;
  private final PartitionState state;
  private final int operatorIndex;
  private final CheckpointLoader loader;
  private final CheckpointSchedule schedule;
  private final List<ObjectWriter> objectWriters = new ArrayList<>();

  /** The closed slices that it has stored, and that no index lists yet. */
  private final List<Part> addedParts = new ArrayList<>();

  /** Several only for a cumulative window with lateness, whose steps must become final first. */
  private final Deque<Checkpoint> unreportedCheckpoints = new ArrayDeque<>();

  private boolean isReportInFlight;
  private long verificationDeadlineMillis = Long.MIN_VALUE;
  private boolean needsIndex;

  CheckpointWriter(
      CheckpointContext context,
      CheckpointTarget target,
      PartitionState state,
      int operatorIndex,
      CheckpointLoader loader) {
    environment = context.environment();
    controlClient = context.controlClient();
    policy = context.policy();
    this.target = target;
    this.state = state;
    this.operatorIndex = operatorIndex;
    this.loader = loader;
    schedule = new CheckpointSchedule(environment, policy, target, state);
  }

  boolean isAppending() {
    return !objectWriters.isEmpty();
  }

  /** Returns whether it waits for the index of the checkpoint whose closed slices it shares. */
  boolean needsIndex() {
    return needsIndex;
  }

  long getRetainedBytes() {
    return objectWriters.stream().mapToLong(writer -> writer.getObject().byteCount()).sum();
  }

  int appendChunks() {
    objectWriters.removeIf(ObjectWriter::isDurable);
    return objectWriters.stream().mapToInt(ObjectWriter::appendChunks).sum();
  }

  void reportIfDue() {
    Checkpoint checkpoint = unreportedCheckpoints.peekFirst();
    if (checkpoint == null || isAppending() || isReportInFlight || isAwaitingVerification()) {
      return;
    }

    CheckpointState checkpoints = target.job().getCheckpoints();
    if (checkpoints.isObsolete(target.key(), target.partition(), checkpoint)) {
      unreportedCheckpoints.removeFirst();
    } else if (checkpoints.servesAllResults(target.key(), checkpoint)) {
      isReportInFlight = true;
      controlClient.appendRecord(
          new ControlRecord.CheckpointWritten(
              target.job().getLayoutId(), target.key(), target.partition(), checkpoint),
          Callback.of(
              _ -> {
                isReportInFlight = false;
                unreportedCheckpoints.removeFirst();
                verificationDeadlineMillis =
                    environment.clock().getMonotonicMillis() + VERIFICATION_TIMEOUT_MILLIS;
              },
              _ -> isReportInFlight = false));
    }
  }

  /** Returns whether the operator needs checkpoints, and nothing of the last one is in progress. */
  boolean isReady() {
    boolean mayQueue = target.getWindow().isCumulative() && target.hasRevisions();
    return schedule.isEnabled()
        && !isAppending()
        && (mayQueue || (unreportedCheckpoints.isEmpty() && !isAwaitingVerification()));
  }

  /** Encodes and starts to append what is due, and returns whether there was anything. */
  boolean writeIfDue() {
    boolean isDue = schedule.isDue();
    if (!isDue && !target.getWindow().isHopping() && !target.hasRevisions()) {
      return false;
    }

    long timeMillis = state.getLiveAssembler().getSealedTimeMillis();
    CheckpointCapture capture =
        new CheckpointCapture(
            state,
            operatorIndex,
            target.findUnfinishedPanes(timeMillis),
            target.findNonFinalPanes(timeMillis));
    capture.cancelRequest();
    needsIndex = false;
    if (!capture.getNeededPanes().hasAny() || !isNewTime(timeMillis)) {
      return false;
    }

    List<Part> sharedParts = findSharedParts(capture.findClosedPanes());
    if (sharedParts == null) {
      needsIndex = true;
      return false;
    }

    TimeRanges unsavedPanes = findUnsavedPanes(capture, sharedParts);
    CheckpointCapture.Slices slices = capture.selectClosedSlices(unsavedPanes, policy.partBytes());
    if (isDue
        ? slices.panes().hasAny()
        : CheckpointCapture.countRetainedBytes(slices.rows()) >= policy.partBytes()) {
      addedParts.add(writePart(slices, findExpiryMillis(slices.panes(), timeMillis)));
      unsavedPanes = unsavedPanes.subtractRanges(slices.panes());
    }

    if (isDue && (unsavedPanes.hasAny() || !writeCheckpoint(capture, sharedParts))) {
      capture.requestInput(unsavedPanes);
    }
    return isAppending();
  }

  private boolean isAwaitingVerification() {
    return target.getChain().candidate() != null
        && environment.clock().getMonotonicMillis() < verificationDeadlineMillis;
  }

  /** Without a newer seal, only a log that is filling up justifies a second checkpoint. */
  private boolean isNewTime(long timeMillis) {
    Checkpoint unreported = unreportedCheckpoints.peekLast();
    CheckpointChain chain = target.getChain();
    return (unreported == null || timeMillis > unreported.timeMillis())
        && chain.isAdvancedBy(timeMillis)
        && (timeMillis > chain.findLatestMillis() || schedule.isLogFilling());
  }

  /**
   * Returns the selected checkpoint's parts with any of {@code panes}, or null if not yet known.
   */
  private @Nullable List<Part> findSharedParts(TimeRanges panes) {
    Checkpoint selected = loader.findSelectedCheckpoint();
    if (selected == null || !panes.containsAny(TimeRanges.of(0, selected.timeMillis()))) {
      return List.of();
    }

    CheckpointIndex index = loader.findIndex();
    return index == null
        ? null
        : index.streamClosedParts().filter(part -> part.panes().containsAny(panes)).toList();
  }

  private TimeRanges findUnsavedPanes(CheckpointCapture capture, List<Part> sharedParts) {
    TimeRanges closedPanes = capture.findClosedPanes();
    addedParts.removeIf(part -> !part.panes().containsAny(closedPanes));
    return closedPanes.subtractRanges(
        TimeRanges.computeUnion(
            Stream.concat(sharedParts.stream(), addedParts.stream()).map(Part::panes)));
  }

  /** Returns about when the last window of {@code panes} is final, so that they delay no trim. */
  private long findExpiryMillis(TimeRanges panes, long timeMillis) {
    long lastEndMillis = target.getWindow().getLastEnd(panes.ranges().getLast().endMillis() - 1);
    return Math.max(timeMillis, lastEndMillis + target.getLatenessMillis());
  }

  /** Returns false if the operator is not exact yet. */
  private boolean writeCheckpoint(CheckpointCapture capture, List<Part> sharedParts) {
    Optional<CheckpointCapture.Slices> openSlice = capture.selectOpenSlice();
    Optional<CheckpointCapture.LateRows> lateRows = capture.selectLateRows();
    if (openSlice.isEmpty() || lateRows.isEmpty()) {
      return false;
    }

    long timeMillis = capture.getTimeMillis();
    boolean hasClosedWindows = target.hasRevisions() && capture.findClosedPanes().hasAny();

    NavigableMap<Long, Long> seals =
        hasClosedWindows
            ? state.getRevisions().selectSeals(target.getWindow(), timeMillis)
            : Collections.emptyNavigableMap();
    if (hasClosedWindows
        && seals.ceilingKey(target.getWindow().getSliceStart(timeMillis)) == null) {
      return false;
    }

    CheckpointIndex index =
        new CheckpointIndex(
            target.getPartitionCount(),
            sharedParts,
            List.copyOf(addedParts),
            writePart(openSlice.get(), timeMillis),
            lateRows.get().endMillis(),
            writeRows(lateRows.get().rows(), timeMillis),
            seals);
    StoredObject indexObject = writeObject(index.encodeIndex(), timeMillis);

    unreportedCheckpoints.add(
        new Checkpoint(
            timeMillis,
            lateRows.get().lastPosition(),
            indexObject,
            index
                .streamAllObjects()
                .mapToLong(StoredObject::timestampMillis)
                .reduce(indexObject.timestampMillis(), Math::min),
            environment.clock().getEpochMillis(),
            new Checkpoint.Cost(
                indexObject.byteCount() + sumBytes(index.streamAllObjects()),
                indexObject.byteCount() + sumBytes(index.streamAddedObjects()),
                sumBytes(index.streamRewrittenObjects()),
                schedule.countInputBytes())));
    addedParts.clear();
    schedule.startInterval();
    return true;
  }

  private Part writePart(CheckpointCapture.Slices slices, long minTimestampMillis) {
    return new Part(
        slices.panes(), target.getPartitionCount(), writeRows(slices.rows(), minTimestampMillis));
  }

  private @Nullable StoredObject writeRows(List<StoredRows> rows, long minTimestampMillis) {
    return rows.isEmpty()
        ? null
        : writeObject(PartCodec.encodeRows(target.getAggregation(state), rows), minTimestampMillis);
  }

  private StoredObject writeObject(byte[] content, long minTimestampMillis) {
    ObjectWriter writer =
        new ObjectWriter(environment, target.getLogPartition(), minTimestampMillis, content);
    objectWriters.add(writer);
    return writer.getObject();
  }

  private static long sumBytes(Stream<StoredObject> objects) {
    return objects.mapToLong(StoredObject::byteCount).sum();
  }
}
