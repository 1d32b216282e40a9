package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MessageParser;
import dev.ridethrough.formats.SchemaResolver;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.runtime.ingest.TableKeyEncodings.Encoding;
import dev.ridethrough.runtime.kafka.MessageCursor;
import dev.ridethrough.runtime.result.ApiJson;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads the message keys of one batch. It compares them with the primary keys of the values, and
 * takes from them the primary keys that the values lack.
 */
final class TableKeyResolver {
  private static final int MAX_QUOTED_KEY_BYTES = 32;

  private final TablePlan table;
  private final @Nullable SchemaResolver registry;
  private final TableKeyEncodings encodings;

  TableKeyResolver(
      TablePlan table, @Nullable SchemaResolver registry, TableKeyEncodings encodings) {
    this.table = table;
    this.registry = registry;
    this.encodings = encodings;
  }

  /** Throws {@link SchemaUnavailableException} if a key cannot be parsed now. */
  void resolveKeys(List<TableMessage> messages) {
    List<TableMessage> comparedMessages = new ArrayList<>();
    List<TableMessage> keyOnlyMessages = new ArrayList<>();
    for (TableMessage message : messages) {
      if (message.failure == null) {
        (message.primaryKey == null ? keyOnlyMessages : comparedMessages).add(message);
      }
    }
    compareKeys(comparedMessages);
    for (TableMessage message : keyOnlyMessages) {
      if (!message.isDeletion && message.key != null && message.keyFrame == null) {
        encodings.recordUnambiguousKey(message.key);
      }
    }
    // The upserts come first, since they decide how a deletion is read.
    readKeys(keyOnlyMessages.stream().filter(message -> !message.isDeletion).toList());
    readKeys(keyOnlyMessages.stream().filter(message -> message.isDeletion).toList());
  }

  private void compareKeys(List<TableMessage> messages) {
    List<TableMessage> parsedMessages = new ArrayList<>();
    for (TableMessage message : messages) {
      byte[] key = message.key;
      if (key == null || encodings.isObserved(Encoding.UNRELATED)) {
        message.keyEncoding = key == null ? Encoding.ABSENT : Encoding.UNRELATED;
      } else if (message.keyFrame == null
          && encodings.matchKey(key, message) instanceof Encoding match) {
        message.keyEncoding = match;
      } else {
        message.keyEncoding =
            message.keyFrame == null ? encodings.classifyFirstByte(key) : Encoding.REGISTRY;
        parsedMessages.add(message);
      }
    }
    RowBatch keys = parseKeys(parsedMessages);
    for (int row = 0; row < parsedMessages.size(); row++) {
      TableMessage message = parsedMessages.get(row);
      if (keys.isRejected(row)
          || !Objects.equals(keys.getColumn(0).getValue(row), message.primaryKey)) {
        message.keyEncoding = Encoding.UNRELATED;
      }
    }
    messages.stream()
        .filter(message -> !message.isDeletion)
        .forEach(message -> encodings.recordEncoding(message.keyEncoding));
    for (TableMessage message : messages) {
      if (message.isDeletion && message.keyEncoding == Encoding.UNRELATED) {
        // Another message key may have written the row since.
        message.failure =
            message.createFailure(
                TableFailure.Kind.AMBIGUOUS,
                "a deletion names no single row, as the topic's keys are not primary_key="
                    + table.getKeyColumn().name());
        message.primaryKey = null;
      }
    }
  }

  private void readKeys(List<TableMessage> messages) {
    List<TableMessage> parsedMessages = new ArrayList<>();
    for (TableMessage message : messages) {
      byte[] key = message.key;
      if (key == null) {
        rejectKey(
            message,
            TableFailure.Kind.INVALID,
            "it is null, or exceeds %d bytes".formatted(MessageCursor.MAX_KEY_BYTES));
      } else if (selectEncoding(message, key) instanceof Encoding encoding) {
        message.keyEncoding = encoding;
        parsedMessages.add(message);
      } else {
        rejectKey(
            message,
            TableFailure.Kind.AMBIGUOUS,
            "0x%s names no single row, as the keys of other messages are absent, have several encodings, or are not primary_key=%s"
                .formatted(
                    HexFormat.of().formatHex(key, 0, Math.min(key.length, MAX_QUOTED_KEY_BYTES)),
                    table.getKeyColumn().name()));
      }
    }
    RowBatch keys = parseKeys(parsedMessages);
    Iterator<Rejection> rejections = keys.listRejections().iterator();
    for (int row = 0; row < parsedMessages.size(); row++) {
      TableMessage message = parsedMessages.get(row);
      if (keys.isRejected(row)) {
        rejectKey(message, TableFailure.Kind.INVALID, rejections.next().message());
        continue;
      }
      message.primaryKey = keys.getColumn(0).getValue(row);
      if (!message.isDeletion) {
        encodings.recordEncoding(message.keyEncoding);
      }
    }
  }

  private @Nullable Encoding selectEncoding(TableMessage message, byte[] key) {
    return message.keyFrame == null || encodings.isObserved(Encoding.UNRELATED)
        ? encodings.findEncoding(key)
        : Encoding.REGISTRY;
  }

  /** A deletion has no effect before the first upsert. */
  private void rejectKey(TableMessage message, TableFailure.Kind kind, String cause) {
    if (!message.isDeletion) {
      message.failure =
          message.createFailure(
              kind,
              "the value has no %s, and neither has the message's key: %s"
                  .formatted(table.getKeyColumn().name(), cause));
    } else if (encodings.hasUpserts()) {
      message.failure = message.createFailure(kind, "the key of a deletion: " + cause);
    }
  }

  /** Returns one row for each message, by its {@code keyEncoding}. */
  private RowBatch parseKeys(List<TableMessage> messages) {
    MessageParser parser =
        MessageParser.createKeyParser(InputSchema.fromTable(table, true), registry);
    for (TableMessage message : messages) {
      byte[] key = Objects.requireNonNull(message.key);
      if (message.keyFrame != null) {
        parser.parseMessage(message.keyFrame, key, 0, key.length);
      } else if (message.keyEncoding == Encoding.REGISTRY || message.keyEncoding == Encoding.JSON) {
        parser.parseMessage(key, 0, key.length);
      } else if (TableKeyEncodings.decodeScalar(key, message.keyEncoding) instanceof String text) {
        byte[] json = ApiJson.MAPPER.writeValueAsBytes(text);
        parser.parseMessage(json, 0, json.length);
      } else {
        parser.rejectMessage("it is not UTF-8 text");
      }
    }
    return parser.buildBatch();
  }
}
