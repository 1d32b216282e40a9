package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.ObjectReader;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.control.Assignment;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.node.NodeIdentity;
import dev.ridethrough.worker.state.measure.AggregationSchema;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Reads back and decodes the objects that one candidate has added, and then reports it. */
final class CheckpointVerifier {
  private final CheckpointContext context;
  private final CheckpointReporter reporter;
  private final CheckpointTarget target;
  private final Checkpoint candidate;
  private final Queue<StoredObject> unreadObjects = new ArrayDeque<>();
  private @Nullable ObjectReader reader;
  private boolean hasReadIndex;

  CheckpointVerifier(
      CheckpointContext context,
      CheckpointReporter reporter,
      CheckpointTarget target,
      Checkpoint candidate) {
    this.context = context;
    this.reporter = reporter;
    this.target = target;
    this.candidate = candidate;
    unreadObjects.add(candidate.index());
  }

  /** The standby verifies. Only a partition without one, on a single worker, verifies itself. */
  static boolean isResponsible(NodeIdentity worker, Assignment assignment) {
    return worker.equals(
        assignment.standby() == null ? assignment.primary() : assignment.standby());
  }

  /** Returns whether the candidate has been verified or replaced, or is another worker's now. */
  boolean isObsolete() {
    return !candidate.equals(target.getChain().candidate())
        || candidate.timeMillis() <= target.findNeededStartMillis()
        || !isResponsible(
            context.environment().identity(), target.job().getAssignment(target.partition()));
  }

  /** Returns whether an object is on no replica that answers. It keeps trying. */
  boolean isStalled() {
    return reader != null && reader.isMissing();
  }

  boolean isDone() {
    return unreadObjects.isEmpty();
  }

  long getRetainedBytes() {
    return reader == null ? 0 : reader.getObject().byteCount();
  }

  int runStep() {
    if (isDone()) {
      return 0;
    }

    if (reader == null) {
      reader =
          new ObjectReader(
              context.environment(), target.getLogPartition(), unreadObjects.element());
    }
    int recordCount = reader.readChunks();
    if (reader.isComplete()) {
      decodeObject(reader.getContent());
      unreadObjects.remove();
      reader = null;
      if (isDone()) {
        reporter.addReport(
            new ControlRecord.CheckpointVerified(
                target.key(), target.partition(), candidate.index()));
      }
    }
    return recordCount;
  }

  void close() {
    if (reader != null) {
      reader.close();
    }
  }

  private void decodeObject(byte[] content) {
    if (hasReadIndex) {
      PartCodec.verifyRows(
          AggregationSchema.fromPlan(target.job().getPlan(), target.key().aggregationIndex()),
          content);
    } else {
      CheckpointIndex.decodeIndex(content).streamAddedObjects().forEach(unreadObjects::add);
      hasReadIndex = true;
    }
  }
}
