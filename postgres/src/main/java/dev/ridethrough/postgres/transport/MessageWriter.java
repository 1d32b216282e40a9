package dev.ridethrough.postgres.transport;

import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.PostgresException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** Buffers a session's messages to its client. */
public final class MessageWriter {
  private static final int FLUSH_BYTES = 64 << 10;

  private final Consumer<ByteBuf> output;
  private ByteBuf buffer = Unpooled.buffer();

  /** {@code output} gets heap buffers with whole messages. */
  public MessageWriter(Consumer<ByteBuf> output) {
    this.output = output;
  }

  public void writeMessage(char type) {
    writeMessage(type, _ -> {});
  }

  public void writeMessage(char type, Consumer<ByteBuf> bodyWriter) {
    Messages.writeMessage(buffer, type, bodyWriter);
    if (buffer.readableBytes() >= FLUSH_BYTES) {
      output.accept(buffer);
      buffer = Unpooled.buffer(FLUSH_BYTES + FLUSH_BYTES / 16);
    }
  }

  /** Takes ownership of {@code messages}, which another writer has encoded. */
  public void writeEncodedMessages(ByteBuf messages) {
    if (buffer.readableBytes() + messages.readableBytes() < FLUSH_BYTES) {
      buffer.writeBytes(messages);
    } else {
      flushMessages();
      output.accept(messages);
    }
  }

  public void writeCommandComplete(String tag) {
    writeMessage('C', body -> Messages.writeString(body, tag));
  }

  public void writeReport(String severity, PostgresException report) {
    Messages.writeReport(buffer, severity, report);
  }

  public void writeRowDescription(List<Field> fields, IntPredicate isBinaryColumn) {
    writeMessage(
        'T',
        body -> {
          body.writeShort(fields.size());
          for (int index = 0; index < fields.size(); index++) {
            Field field = fields.get(index);
            Messages.writeString(body, field.name()).writeInt(0).writeShort(0);
            body.writeInt(field.type().getOid()).writeShort(field.type().getSizeBytes());
            body.writeInt(-1).writeShort(isBinaryColumn.test(index) ? 1 : 0);
          }
        });
  }

  public void flushMessages() {
    if (buffer.isReadable()) {
      output.accept(buffer);
      buffer = Unpooled.buffer();
    }
  }
}
