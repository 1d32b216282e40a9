package dev.ridethrough.postgres.type;

import io.netty.buffer.ByteBuf;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * A parameter of a statement.
 *
 * @param type null if the parameter takes its type from its context
 * @param text the value in PostgreSQL's text format, or null for NULL
 */
public record Parameter(@Nullable PostgresType type, boolean isArray, @Nullable String text) {
  /** The type {@code oid[]}, which is read as {@code integer[]}. */
  public static final int OID_ARRAY_OID = 1028;

  /** The type is unspecified if {@code typeOid} is 0. */
  public static Parameter readParameter(int typeOid, boolean isBinary, @Nullable ByteBuf value) {
    PostgresType elementType =
        typeOid == OID_ARRAY_OID ? PostgresType.INT4 : PostgresType.findByArrayOid(typeOid);
    PostgresType type = elementType == null ? PostgresType.findByOid(typeOid) : elementType;
    if (value == null || !isBinary) {
      return new Parameter(
          type, elementType != null, value == null ? null : BinaryValues.readText(value));
    }
    if (type == null) {
      throw SqlState.NOT_SUPPORTED.createError(
          "a parameter of the type with oid=%d must be sent as text", typeOid);
    }
    return new Parameter(
        type,
        elementType != null,
        TextValues.formatValue(
            elementType == null
                ? BinaryValues.readValue(value, type)
                : BinaryValues.readArray(value, type),
            ZoneOffset.UTC));
  }
}
