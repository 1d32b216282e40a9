package dev.ridethrough.gateway.commit;

import dev.ridethrough.core.log.Topics;
import dev.ridethrough.core.node.Callback;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.gateway.batch.BlockLabeler;
import dev.ridethrough.gateway.batch.BlockRanges;
import java.util.Iterator;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends one batch's blocks and rejections, with a bounded number of appends in flight. */
final class BatchAppender implements Callback<Long> {
  private static final int MAX_APPENDS_IN_FLIGHT = 16_384;

  private final Log log;
  private final UUID jobId;
  private final Log.AppendMode mode;
  private final Iterator<BlockLabeler.LabeledBlock> blocks;
  private final BlockRanges storedBlocks = new BlockRanges();
  private final Iterator<byte[]> rejectedRecords;
  private final Consumer<BlockRanges> successHandler;
  private final Consumer<Exception> failureHandler;
  private int inFlightCount;
  private @Nullable Exception failure;

  /** One handler runs, once no append is in flight, so that the log holds none of the buffers. */
  BatchAppender(
      Log log,
      UUID jobId,
      List<BlockLabeler.LabeledBlock> blocks,
      List<byte[]> rejectedRecords,
      Log.AppendMode mode,
      Consumer<BlockRanges> successHandler,
      Consumer<Exception> failureHandler) {
    this.log = log;
    this.jobId = jobId;
    this.mode = mode;
    this.blocks = blocks.iterator();
    this.rejectedRecords = rejectedRecords.iterator();
    this.successHandler = successHandler;
    this.failureHandler = failureHandler;
  }

  void continueAppends() {
    while (failure == null && inFlightCount < MAX_APPENDS_IN_FLIGHT && appendNextRecord()) {
      inFlightCount++;
    }
    if (inFlightCount > 0) {
      return;
    }
    if (failure == null) {
      successHandler.accept(storedBlocks);
    } else {
      failureHandler.accept(failure);
    }
  }

  @Override
  public void handleSuccess(Long offset) {
    inFlightCount--;
    continueAppends();
  }

  @Override
  public void handleFailure(Exception cause) {
    failure = cause;
    inFlightCount--;
    continueAppends();
  }

  private boolean appendNextRecord() {
    if (blocks.hasNext()) {
      blocks.next().appendBlock(log, jobId, mode, storedBlocks, this);
      return true;
    }
    if (rejectedRecords.hasNext()) {
      log.appendRecord(Topics.getRejected(jobId), 0, rejectedRecords.next(), mode, this);
      return true;
    }
    return false;
  }
}
