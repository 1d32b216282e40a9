package dev.ridethrough.runtime.sink;

import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.SinkPosition;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.SinkSubscription;
import dev.ridethrough.runtime.result.ResultJsonWriter;
import dev.ridethrough.runtime.result.RowLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final Map<String, TopicPositions> startPositionsByTopic;
  private final Function<ServedResult, IntFunction<byte[]>> recordSourceFactory;

  /** The version that this session has last written of each window that is not final. */
  private final Map<Window, ResultVersion> writtenVersions = new HashMap<>();

  /** A failed transaction must end the session, and with it this instance. */
  RowRenderer(
      Map<String, TopicPositions> startPositionsByTopic,
      Function<ServedResult, IntFunction<byte[]>> recordSourceFactory) {
    this.startPositionsByTopic = startPositionsByTopic;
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
      for (ResultVersion earlier : earlierVersions) {
        if (!isUnavailable(earlier)) {
          KeyedRows currentRows = openRows(layout, result);
          KeyedRows rows = openRows(layout, new ServedResult(result.query(), earlier, List.of()));
          for (; rows.hasRow(); rows.advanceRow()) {
            if (isUnavailable(result.version()) || !currentRows.seekRow(rows)) {
              rowSender.accept(
                  writer.writeRowKey(rows.getKey(), rows.getRowIndex()).takeBytes(), null);
            }
          }
        }
      }
      for (KeyedRows rows = openRows(layout, result); rows.hasRow(); rows.advanceRow()) {
        List<@Nullable Object> key = isUnavailable(result.version()) ? null : rows.getKey();
        rowSender.accept(
            writer.writeRowKey(key, rows.getRowIndex()).takeBytes(),
            writer.writeObject(names, rows.getValues()).takeBytes());
      }
      // This deletion is last, so that the window does not look empty before it has its rows.
      if (!isUnavailable(result.version())
          && earlierVersions.stream().anyMatch(RowRenderer::isUnavailable)) {
        rowSender.accept(writer.writeRowKey(null, 0).takeBytes(), null);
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

  private KeyedRows openRows(RowLayout layout, ServedResult result) {
    return new KeyedRows(layout, result, recordSourceFactory.apply(result));
  }

  private static boolean isUnavailable(ResultVersion version) {
    return version.status() == ResultStatus.UNAVAILABLE;
  }
}
