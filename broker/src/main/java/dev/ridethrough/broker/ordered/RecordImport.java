package dev.ridethrough.broker.ordered;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Callback;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** One call of {@link OrderedClient#importRecords}: uploads together, then orders in batches. */
final class RecordImport {
  private static final int BATCH_BYTES = 64 << 10;

  private final String topic;
  private final List<LogRecord> records;
  private final RequestSender sender;
  private final Callback<Long> callback;
  private final NavigableMap<Long, StoredRecord> preparedRecords = new TreeMap<>();
  private boolean hasFailed;

  RecordImport(
      String topic, List<LogRecord> records, RequestSender sender, Callback<Long> callback) {
    this.topic = topic;
    this.records = records;
    this.sender = sender;
    this.callback = callback;
  }

  void startImport(PayloadUploader uploader) {
    for (LogRecord record : records) {
      uploader.prepareRecord(
          topic,
          record.timestampMillis(),
          record.value(),
          Callback.of(stored -> addRecord(record.offset(), stored), this::reportFailure));
    }
  }

  private void addRecord(long offset, StoredRecord record) {
    preparedRecords.put(offset, record);
    if (preparedRecords.size() == records.size()) {
      submitBatch();
    }
  }

  private void submitBatch() {
    long firstOffset = preparedRecords.firstKey();
    List<StoredRecord> batch = new ArrayList<>();
    for (int byteCount = 0;
        byteCount < BATCH_BYTES && !preparedRecords.isEmpty();
        byteCount += batch.getLast().measureInlineBytes()) {
      batch.add(preparedRecords.pollFirstEntry().getValue());
    }
    sender.submitCommand(
        new Command.Import(topic, firstOffset, batch),
        Callback.of(this::continueImport, this::reportFailure));
  }

  private void continueImport(List<Long> values) {
    if (preparedRecords.isEmpty()) {
      callback.handleSuccess(values.getFirst());
    } else {
      submitBatch();
    }
  }

  private void reportFailure(Exception cause) {
    if (!hasFailed) {
      hasFailed = true;
      callback.handleFailure(cause);
    }
  }
}
