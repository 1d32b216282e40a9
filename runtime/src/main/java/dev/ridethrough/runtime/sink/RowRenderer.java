package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.runtime.result.ResultJsonWriter;
import dev.ridethrough.runtime.result.RowLayout;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.io.SerializedString;

/**
 * Renders a version as one message for each row, and a null value for each row that only an earlier
 * version has. It holds one row of each at a time. See {@code journal/row-sink.md}.
 */
final class RowRenderer implements MessageRenderer {
  private record Window(int queryIndex, long endMillis) {}

  /** Bounds the heap. The further rows of a replaced window are deleted and then written again. */
  private static final int MAX_KEY_HASH_COUNT = 32_768;

  private final Map<String, TopicPositions> startPositionsByTopic;
  private final Map<String, UntrackedRows> untrackedRowsByTopic;
  private final Function<ServedResult, IntFunction<byte[]>> recordSourceFactory;

  /** The version that this session has last written of each window that is not final. */
  private final Map<Window, ResultVersion> writtenVersions = new HashMap<>();

  /** A failed transaction must end the session, and with it this instance. */
  RowRenderer(
      Map<String, TopicPositions> startPositionsByTopic,
      Map<String, UntrackedRows> untrackedRowsByTopic,
      Function<ServedResult, IntFunction<byte[]>> recordSourceFactory) {
    this.startPositionsByTopic = startPositionsByTopic;
    this.untrackedRowsByTopic = untrackedRowsByTopic;
    this.recordSourceFactory = recordSourceFactory;
  }

  @Override
  public void renderMessages(
      SinkSubscription.Write write,
      int maxValueBytes,
      Consumer<ProducerRecord<byte[], byte[]>> sender) {
    ServedResult result = write.result();
    RowLayout layout = RowLayout.fromQuery(result.query());
    SerializedString[] names = ResultJsonWriter.encodeNames(layout.columns());
    List<Header> headers = SinkMessages.listRowHeaders(result);
    List<ResultVersion> earlierVersions = replaceWrittenVersions(write);
    BiConsumer<byte[], byte @Nullable []> rowSender =
        (key, value) ->
            sender.accept(
                new ProducerRecord<>(
                    write.topic(), null, System.currentTimeMillis(), key, value, headers));
    try (ResultJsonWriter writer = new ResultJsonWriter(result)) {
      byte[] unavailableKey = writer.writeRowKey(null, 0).takeBytes();
      AtomicBoolean deletesUnavailableRow = new AtomicBoolean();
      Consumer<byte[]> deleter =
          key -> {
            if (Arrays.equals(key, unavailableKey)) {
              deletesUnavailableRow.set(true);
            } else {
              rowSender.accept(key, null);
            }
          };
      // Once the topic is read, it shows the rows of the earlier versions too.
      if (untrackedRowsByTopic.get(write.topic()) instanceof UntrackedRows untrackedRows
          && untrackedRows.hasRows(unavailableKey)) {
        Set<UUID> skippedHashes = hashRowKeys(layout, result, writer);
        untrackedRows.drainWindow(
            unavailableKey, message -> deleteOnce(message.key(), skippedHashes, deleter));
      } else {
        earlierVersions.forEach(earlier -> deleteRows(layout, result, earlier, writer, deleter));
      }
      for (KeyedRows rows = openRows(layout, result); rows.hasRow(); rows.advanceRow()) {
        rowSender.accept(
            renderKey(result, rows, writer),
            writer.writeObject(names, rows.getValues()).takeBytes());
      }
      // This deletion is last, so that the window does not look empty before it has its rows.
      if (deletesUnavailableRow.get()) {
        rowSender.accept(unavailableKey, null);
      }
    }
  }

  /** Deletes the rows of {@code earlier} that {@code result} lacks. */
  private void deleteRows(
      RowLayout layout,
      ServedResult result,
      ResultVersion earlier,
      ResultJsonWriter writer,
      Consumer<byte[]> deleter) {
    if (isUnavailable(earlier)) {
      if (!isUnavailable(result.version())) {
        deleter.accept(writer.writeRowKey(null, 0).takeBytes());
      }
      return;
    }
    KeyedRows currentRows = openRows(layout, result);
    KeyedRows rows = openRows(layout, new ServedResult(result.query(), earlier, List.of()));
    for (; rows.hasRow(); rows.advanceRow()) {
      if (isUnavailable(result.version()) || !currentRows.seekRow(rows)) {
        deleter.accept(writer.writeRowKey(rows.getKey(), rows.getRowIndex()).takeBytes());
      }
    }
  }

  /**
   * Returns the versions with other content whose rows a consumer may have. Of an earlier session,
   * that is each one that it has reserved, since an aborted version is visible too.
   */
  private List<ResultVersion> replaceWrittenVersions(SinkSubscription.Write write) {
    ResultVersion version = write.result().version();
    Window window = new Window(write.result().query().queryIndex(), version.windowEndMillis());
    ResultVersion written =
        version.revision().isFinal()
            ? writtenVersions.remove(window)
            : writtenVersions.put(window, version);
    SinkPosition reserved =
        Objects.requireNonNull(startPositionsByTopic.get(write.topic())).reserved();
    return write.supersededVersions().stream()
        .filter(
            earlier ->
                written == null
                    ? !new SinkPosition(earlier.version(), window.queryIndex, window.endMillis)
                        .isAfter(reserved)
                    : earlier.version() == written.version())
        .toList();
  }

  private static void deleteOnce(byte[] key, Set<UUID> skippedHashes, Consumer<byte[]> deleter) {
    UUID hash = UUID.nameUUIDFromBytes(key);
    if (!skippedHashes.contains(hash)) {
      deleter.accept(key);
    }
    if (skippedHashes.size() < MAX_KEY_HASH_COUNT) {
      skippedHashes.add(hash);
    }
  }

  private Set<UUID> hashRowKeys(RowLayout layout, ServedResult result, ResultJsonWriter writer) {
    Set<UUID> hashes = new HashSet<>();
    KeyedRows rows = openRows(layout, result);
    for (; rows.hasRow() && hashes.size() < MAX_KEY_HASH_COUNT; rows.advanceRow()) {
      hashes.add(UUID.nameUUIDFromBytes(renderKey(result, rows, writer)));
    }
    return hashes;
  }

  private static byte[] renderKey(ServedResult result, KeyedRows rows, ResultJsonWriter writer) {
    List<@Nullable Object> key = isUnavailable(result.version()) ? null : rows.getKey();
    return writer.writeRowKey(key, rows.getRowIndex()).takeBytes();
  }

  private KeyedRows openRows(RowLayout layout, ServedResult result) {
    return new KeyedRows(layout, result, recordSourceFactory.apply(result));
  }

  private static boolean isUnavailable(ResultVersion version) {
    return version.status() == ResultStatus.UNAVAILABLE;
  }
}
