package dev.ridethrough.postgres.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.postgres.type.BinaryValues;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import io.netty.buffer.ByteBuf;
import java.util.function.Consumer;

/** The framing and the strings of the protocol's messages. */
public final class Messages {
  private Messages() {}

  public static void writeMessage(ByteBuf output, char type, Consumer<ByteBuf> bodyWriter) {
    int startIndex = output.writerIndex();
    try {
      bodyWriter.accept(output.writeByte(type).writeInt(0));
    } catch (RuntimeException e) {
      output.writerIndex(startIndex);
      throw e;
    }
    output.setInt(startIndex + 1, output.writerIndex() - startIndex - 1);
  }

  /** Writes an ErrorResponse, or a NoticeResponse if {@code severity} is WARNING. */
  public static void writeReport(ByteBuf output, String severity, PostgresException report) {
    writeMessage(
        output,
        severity.equals("WARNING") ? 'N' : 'E',
        body -> {
          writeString(body, "S" + severity);
          writeString(body, "V" + severity);
          writeString(body, "C" + report.getState().getCode());
          if (report.getState() == SqlState.STALE_STATEMENT) {
            // By this name of PostgreSQL's routine, pgJDBC and asyncpg know to prepare the
            // statement again.
            writeString(body, "RRevalidateCachedQuery");
          }
          writeString(body, "M" + report.getMessage()).writeByte(0);
        });
  }

  public static ByteBuf writeString(ByteBuf output, String text) {
    output.writeCharSequence(text.replace('\0', ' '), UTF_8);
    return output.writeByte(0);
  }

  public static String readString(ByteBuf input) {
    int length = input.bytesBefore((byte) 0);
    if (length < 0) {
      throw SqlState.PROTOCOL_VIOLATION.createError("a string in a message has no terminator");
    }
    String text = BinaryValues.readText(input.readSlice(length));
    input.skipBytes(1);
    return text;
  }
}
