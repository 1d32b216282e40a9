package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.BatchResponse;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.UnaryOperator;

/** Responses to batches of one producer, which a {@link ResponseTable} removes together. */
final class ResponseGroup {
  /** Bounds the linear search for a batch, and the share of a producer that one eviction takes. */
  static final int MAX_BATCH_COUNT = 256;

  /** The ID and the reference here, and both again in an index that has just doubled. */
  private static final int BATCH_BYTES = 48;

  /** Responses with rejections are rarely equal, so they share no objects. */
  private static final int RESPONSE_BYTES = 96;

  private static final int GROUP_BYTES = 384;

  private final String producerId;
  private final long expiryActiveMillis;
  private final BatchSetBounds bounds = new BatchSetBounds();
  private final LongArrayList batchIds = new LongArrayList(1);
  private final List<BatchResponse> responses = new ArrayList<>(1);
  private long lastBatchNumber;
  private int rejectingCount;

  /** {@code producerId} is empty for anonymous requests. */
  ResponseGroup(String producerId, long expiryActiveMillis) {
    this.producerId = producerId;
    this.expiryActiveMillis = expiryActiveMillis;
  }

  static ResponseGroup readFrom(ByteReader reader, UnaryOperator<BatchResponse> interner) {
    ResponseGroup group = new ResponseGroup(reader.readString(), reader.readVarLong());
    long batchNumber = reader.readVarLong();
    group.bounds.addBounds(BatchSetBounds.readFrom(reader));
    for (int count = reader.readVarInt(); count > 0; count--) {
      group.addResponse(
          reader.readLong(), interner.apply(BatchResponse.readFrom(reader)), batchNumber);
    }
    return group;
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(producerId).writeVarLong(expiryActiveMillis).writeVarLong(lastBatchNumber);
    bounds.writeTo(writer);
    writer.writeVarLong(batchIds.size());
    for (int index = 0; index < batchIds.size(); index++) {
      responses.get(index).writeTo(writer.writeLong(batchIds.getLong(index)));
    }
  }

  ResponseGroup copyGroup() {
    ResponseGroup copy = new ResponseGroup(producerId, expiryActiveMillis);
    copy.addGroup(this);
    return copy;
  }

  /** {@code batchNumber} counts the batches of all producers. */
  void addResponse(long batchId, BatchResponse response, long batchNumber) {
    batchIds.add(batchId);
    responses.add(response);
    lastBatchNumber = batchNumber;
    rejectingCount += response.acceptsAllRows() ? 0 : 1;
  }

  void addGroup(ResponseGroup later) {
    batchIds.addAll(later.batchIds);
    responses.addAll(later.responses);
    bounds.addBounds(later.bounds);
    lastBatchNumber = later.lastBatchNumber;
    rejectingCount += later.rejectingCount;
  }

  BatchResponse getResponse(long batchId) {
    return responses.get(batchIds.lastIndexOf(batchId));
  }

  void updateResponse(long batchId, UnaryOperator<BatchResponse> update) {
    int index = batchIds.lastIndexOf(batchId);
    responses.set(index, update.apply(responses.get(index)));
  }

  void forEachBatchId(LongConsumer action) {
    batchIds.forEach(action);
  }

  /** Returns whether a response must outlast its expiry, given the job's final time. */
  boolean isRequired(long finalMillis) {
    return bounds.getRequiredUntilMillis() > finalMillis;
  }

  String getProducerId() {
    return producerId;
  }

  long getExpiryActiveMillis() {
    return expiryActiveMillis;
  }

  BatchSetBounds getBounds() {
    return bounds;
  }

  long getLastBatchNumber() {
    return lastBatchNumber;
  }

  int getBatchCount() {
    return batchIds.size();
  }

  long estimateHeapBytes() {
    return GROUP_BYTES
        + (long) BATCH_BYTES * batchIds.size()
        + (long) RESPONSE_BYTES * rejectingCount;
  }
}
