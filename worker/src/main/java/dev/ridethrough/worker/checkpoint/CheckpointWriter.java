package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.ObjectWriter;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.control.CheckpointState;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.checkpoint.CheckpointIndex.Part;
import dev.ridethrough.worker.state.partition.CheckpointCapture;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.StoredRows;
import java.util.ArrayList;
import java.util.Collections;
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

  /** About this many checkpoints wait for the allowed lateness to pass. */
  private static final int MAX_WAITING_COUNT = 8;

  private final NodeEnvironment environment;
  private final CheckpointReporter reporter;
  private final CheckpointPolicy policy;
  private final CheckpointTarget target;
  private final PartitionState state;
  private final int operatorIndex;
  private final CheckpointLoader loader;
  private final CheckpointSchedule schedule;
  private final List<ObjectWriter> objectWriters = new ArrayList<>();

  /** The closed slices that it has stored, and that no index lists yet. */
  private final List<Part> addedParts = new ArrayList<>();

  private @Nullable Checkpoint unreported;

  private boolean isReportInFlight;
  private long verificationDeadlineMillis = Long.MIN_VALUE;
  private boolean needsIndex;

  CheckpointWriter(
      CheckpointContext context,
      CheckpointReporter reporter,
      LogPressure pressure,
      CheckpointTarget target,
      PartitionState state,
      int operatorIndex,
      CheckpointLoader loader) {
    environment = context.environment();
    this.reporter = reporter;
    policy = context.policy();
    this.target = target;
    this.state = state;
    this.operatorIndex = operatorIndex;
    this.loader = loader;
    schedule = new CheckpointSchedule(environment, policy, pressure, target, state);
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

  /** {@code isPrimary} is false on the workers that leave the waiting checkpoints to another. */
  void reportIfDue(boolean isPrimary) {
    if (isReportInFlight || isAppending()) {
      return;
    }
    CheckpointState checkpoints = target.job().getCheckpoints();
    if (unreported != null
        && checkpoints.isObsolete(target.key(), target.partition(), unreported)) {
      unreported = null;
    }
    if (unreported != null
        && (checkpoints.servesAllResults(target.key(), unreported)
            ? !isAwaitingVerification()
            : checkpoints.mayWait(target.key(), unreported))) {
      reportCheckpoint(unreported);
    } else if (isPrimary && mayWait() && !isAwaitingVerification()) {
      target.getChain().waiting().reversed().stream()
          .filter(each -> checkpoints.servesAllResults(target.key(), each))
          .filter(each -> !checkpoints.isObsolete(target.key(), target.partition(), each))
          .findFirst()
          .ifPresent(this::reportCheckpoint);
    }
  }

  /** Returns whether the operator needs checkpoints, and nothing of the last one is in progress. */
  boolean isReady() {
    return schedule.isEnabled()
        && !isAppending()
        && unreported == null
        && (mayWait() || !isAwaitingVerification());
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

  private void reportCheckpoint(Checkpoint checkpoint) {
    isReportInFlight = true;
    reporter.addReport(
        new ControlRecord.CheckpointWritten(target.key(), target.partition(), checkpoint),
        () -> {
          isReportInFlight = false;
          unreported = checkpoint.equals(unreported) ? null : unreported;
          if (checkpoint.equals(target.getChain().candidate())) {
            verificationDeadlineMillis =
                environment.clock().getMonotonicMillis()
                    + VERIFICATION_TIMEOUT_MILLIS
                    + reporter.getIntervalMillis();
          }
        });
  }

  private boolean mayWait() {
    return target.getWindow().isCumulative() && target.hasRevisions();
  }

  private boolean isAwaitingVerification() {
    return target.getChain().candidate() != null
        && environment.clock().getMonotonicMillis() < verificationDeadlineMillis;
  }

  /** Without a newer seal, only a log that is filling up justifies a second checkpoint. */
  private boolean isNewTime(long timeMillis) {

    CheckpointChain chain = target.getChain();
    return (chain.waiting().isEmpty()
            || timeMillis
                > chain.waiting().getLast().timeMillis()
                    + target.getLatenessMillis() / MAX_WAITING_COUNT)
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

    unreported =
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
                schedule.countInputBytes()),
            true);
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
