package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.transport.RowFormat;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresType;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The calls of a session to the engine process, in the frames of {@link SourceProtocol}. The first
 * frame has the key of the session's source, and is answered like a call.
 */
final class EngineProtocol {
  /** The first byte of a request. */
  enum Operation {
    DESCRIBE_QUERY,
    INFER_PARAMETER_TYPES,
    OPEN_QUERY,
    TRANSFER_ROWS,
    /** Has no response. */
    CLOSE_QUERY,
    /** Applies to the preceding call, and has no response. */
    CANCEL_CALL;

    ByteWriter createRequest() {
      return new ByteWriter().writeByte(ordinal());
    }
  }

  /** The first byte of a response. */
  enum Response {
    /** Whole messages for the client. Further frames follow. */
    MESSAGES,
    RESULT,
    ERROR;

    ByteWriter createFrame() {
      return new ByteWriter().writeByte(ordinal());
    }
  }

  private EngineProtocol() {}

  static ByteWriter writeQuery(ByteWriter writer, QueryRequest query) {
    return writer
        .writeList(
            query.tokens(),
            token -> writer.writeByte(token.kind().ordinal()).writeString(token.text()))
        .writeList(
            query.parameters(),
            parameter ->
                writer
                    .writeOptional(parameter.type(), type -> writer.writeByte(type.ordinal()))
                    .writeBoolean(parameter.isArray())
                    .writeOptional(parameter.text(), writer::writeString))
        .writeList(
            query.settings().values().entrySet(),
            entry -> writer.writeString(entry.getKey()).writeString(entry.getValue()))
        .writeLong(query.time().getEpochSecond())
        .writeLong(query.time().getNano());
  }

  static QueryRequest readQuery(ByteReader reader) {
    return new QueryRequest(
        reader.readList(
            () -> new Token(Token.Kind.values()[reader.readByte()], reader.readString())),
        reader.readList(
            () ->
                new Parameter(
                    reader.readOptional(() -> readType(reader)),
                    reader.readBoolean(),
                    reader.readOptional(reader::readString))),
        readSettings(reader),
        Instant.ofEpochSecond(reader.readLong(), reader.readLong()));
  }

  static void writeFields(ByteWriter writer, List<Field> fields) {
    writer.writeList(
        fields, field -> writer.writeString(field.name()).writeByte(field.type().ordinal()));
  }

  static List<Field> readFields(ByteReader reader) {
    return reader.readList(() -> new Field(reader.readString(), readType(reader)));
  }

  static ByteWriter writeFormat(ByteWriter writer, RowFormat format) {
    return writer
        .writeByte(format.kind().ordinal())
        .writeList(format.binaryFlags(), writer::writeBoolean)
        .writeString(format.zone().getId());
  }

  static RowFormat readFormat(ByteReader reader) {
    return new RowFormat(
        RowFormat.Kind.values()[reader.readByte()],
        reader.readList(reader::readBoolean),
        ZoneId.of(reader.readString()));
  }

  private static PostgresType readType(ByteReader reader) {
    return PostgresType.values()[reader.readByte()];
  }

  private static Settings readSettings(ByteReader reader) {
    SortedMap<String, String> values = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    reader
        .readList(() -> Map.entry(reader.readString(), reader.readString()))
        .forEach(entry -> values.put(entry.getKey(), entry.getValue()));
    return new Settings(values);
  }
}
