package dev.ridethrough.worker.checkpoint;

import dev.ridethrough.core.checkpoint.Checkpoint;
import dev.ridethrough.core.checkpoint.CheckpointChain;
import dev.ridethrough.core.checkpoint.ObjectReader;
import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.checkpoint.CheckpointIndex.Part;
import dev.ridethrough.worker.state.partition.CheckpointCapture;
import dev.ridethrough.worker.state.partition.CheckpointRestore;
import dev.ridethrough.worker.state.partition.PartitionState;
import dev.ridethrough.worker.state.partition.RowRouter;
import dev.ridethrough.worker.state.partition.StoredRows;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads those objects of its latest checkpoint that one operator in one partition lacks. If one is
 * missing, it uses the previous checkpoint, or the input if there is none. What that lacks too is
 * lost, and is tried again from time to time.
 */
final class CheckpointLoader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CheckpointLoader.class);
  private static final long RETRY_INTERVAL_MILLIS = 10_000;

  /** {@code panes} are lost if the object is. */
  private record Request(StoredObject object, TimeRanges panes, Consumer<byte[]> contentHandler) {}

  private final NodeEnvironment environment;
  private final CheckpointTarget target;
  private final PartitionState state;
  private final CheckpointRestore restore;
  private final Set<StoredObject> missingObjects = new HashSet<>();

  /** As of the last change that the partition has applied, which a checkpoint must not precede. */
  private CheckpointChain chain = CheckpointChain.EMPTY;

  private @Nullable Checkpoint selected;
  private @Nullable CheckpointIndex index;
  private @Nullable Request request;
  private @Nullable ObjectReader reader;
  private boolean isLatestUnreadable;
  private TimeRanges lostPanes = TimeRanges.EMPTY;
  private long retryTimeMillis;

  CheckpointLoader(
      NodeEnvironment environment,
      CheckpointTarget target,
      PartitionState state,
      int operatorIndex) {
    this.environment = environment;
    this.target = target;
    this.state = state;
    restore = new CheckpointRestore(state, operatorIndex);
  }

  void applyChain(CheckpointChain changedChain) {
    isLatestUnreadable &= Objects.equals(chain.latest(), changedChain.latest());
    chain = changedChain;
    selectCheckpoint();
  }

  /** Returns the checkpoint that replaces the operator's earlier input, or null. */
  @Nullable Checkpoint findSelectedCheckpoint() {
    return selected;
  }

  /** Returns the index of the selected checkpoint, or null until it has been read. */
  @Nullable CheckpointIndex findIndex() {
    return index;
  }

  boolean isReading() {
    return reader != null;
  }

  long getRetainedBytes() {
    return reader == null ? 0 : reader.getObject().byteCount();
  }

  /**
   * Starts to read the next object that is needed, and returns whether it did any work.
   *
   * @param needsIndex whether to read the index even if no pane is needed
   */
  boolean startRead(boolean needsIndex) {
    if (selected == null || reader != null) {
      return false;
    }

    TimeRanges panes = restore.findUnloadedPanes();
    if (!missingObjects.isEmpty() && environment.clock().getMonotonicMillis() >= retryTimeMillis) {
      missingObjects.clear();
      isLatestUnreadable &= !lostPanes.containsAny(panes);
      selectCheckpoint();
      return true;
    }

    if (index == null) {
      return (needsIndex || panes.hasAny()) && startRequest(createIndexRequest(selected));
    }
    return panes.hasAny()
        && (restore.needsLateRows() ? loadLateRows(selected, index) : loadSlices(index, panes));
  }

  /** Continues the read, and applies its object once that is complete. */
  int continueRead() {
    if (reader == null || request == null) {
      return 0;
    }

    ObjectReader current = reader;
    Request currentRequest = request;
    int recordCount = current.readChunks();
    if (current.isComplete()) {
      close();
      currentRequest.contentHandler().accept(current.getContent());
      setLostPanes(lostPanes.subtractRanges(currentRequest.panes()));
      return 1;
    }
    if (current.isMissing()) {
      close();
      handleMissingObject(currentRequest);
      return 1;
    }
    return recordCount;
  }

  void close() {
    if (reader != null) {
      reader.close();
      reader = null;
      request = null;
    }
  }

  private void selectCheckpoint() {
    // The input since the previous checkpoint still has the rows that the latest may lack.
    boolean skipsLatest =
        isLatestUnreadable
            || (chain.latest() instanceof Checkpoint latest && target.mayLackRows(latest));
    Checkpoint checkpoint = skipsLatest ? chain.previous() : chain.latest();
    if (!Objects.equals(checkpoint, selected)) {
      close();
      selected = checkpoint;
      index = null;
      restore.selectCheckpoint(checkpoint == null ? 0 : checkpoint.timeMillis());
    }
  }

  private Request createIndexRequest(Checkpoint checkpoint) {
    return new Request(
        checkpoint.index(),
        TimeRanges.of(0, checkpoint.timeMillis()),
        content -> {
          index = CheckpointIndex.decodeIndex(content);
          restore.restoreSeals(index.closedAtBySealTime());
        });
  }

  private boolean loadLateRows(Checkpoint checkpoint, CheckpointIndex current) {
    return loadRows(
        current.lateRows(),
        current.partitionCount(),
        TimeRanges.of(0, checkpoint.timeMillis()),
        rows ->
            restore.restoreLateRows(
                new CheckpointCapture.LateRows(
                    current.lateEndMillis(), checkpoint.lastLatePosition(), rows)));
  }

  private boolean loadSlices(CheckpointIndex current, TimeRanges panes) {
    Predicate<Part> loader =
        part ->
            loadRows(
                part.object(),
                part.partitionCount(),
                part.panes(),
                rows -> restore.restoreSlices(new CheckpointCapture.Slices(part.panes(), rows)));
    return current.streamParts().filter(part -> part.panes().containsAny(panes)).anyMatch(loader);
  }

  private boolean loadRows(
      @Nullable StoredObject object,
      int writerCount,
      TimeRanges panes,
      Consumer<List<StoredRows>> rowsHandler) {
    if (object == null) {
      rowsHandler.accept(List.of());
      return true;
    }
    return startRequest(
        new Request(
            object, panes, content -> rowsHandler.accept(decodeRows(content, writerCount))));
  }

  private List<StoredRows> decodeRows(byte[] content, int writerCount) {
    RowRouter router = state.getRouter();
    return router.dividesRows(writerCount)
        ? PartCodec.decodeSelectedRows(
            target.getAggregation(state),
            content,
            keys -> router.selectKeys(keys, target.key().aggregationIndex(), writerCount))
        : PartCodec.decodeRows(target.getAggregation(state), content);
  }

  private boolean startRequest(Request next) {
    if (missingObjects.contains(next.object())) {
      return false;
    }
    request = next;
    reader = new ObjectReader(environment, target.getLogPartition(), next.object());
    return true;
  }

  private void handleMissingObject(Request failed) {
    LOGGER.warn(
        "job={} partition={} lacks checkpoint object={} of {} on every replica that answered",
        target.job().getPlan().name(),
        target.partition(),
        failed.object(),
        target.key());
    missingObjects.add(failed.object());
    retryTimeMillis = environment.clock().getMonotonicMillis() + RETRY_INTERVAL_MILLIS;

    boolean isShared =
        index != null
            && index.sharedParts().stream().map(Part::object).anyMatch(failed.object()::equals);
    if (isLatestUnreadable || isShared) {
      setLostPanes(lostPanes.addRanges(failed.panes()));
    } else {
      isLatestUnreadable = true;
      selectCheckpoint();
    }
  }

  private void setLostPanes(TimeRanges panes) {
    lostPanes = panes;
    restore.setLostPanes(panes);
  }
}
