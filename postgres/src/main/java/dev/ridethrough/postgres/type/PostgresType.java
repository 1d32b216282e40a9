package dev.ridethrough.postgres.type;

import dev.ridethrough.core.plan.ColumnType;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The types of values on the wire. */
public enum PostgresType {
  BOOL(16, 1000, 1, "boolean"),
  INT2(21, 1005, 2, "smallint"),
  INT4(23, 1007, 4, "integer"),
  INT8(20, 1016, 8, "bigint"),
  FLOAT4(700, 1021, 4, "real"),
  FLOAT8(701, 1022, 8, "double precision"),
  NUMERIC(1700, 1231, -1, "numeric"),
  TEXT(25, 1009, -1, "text"),
  VARCHAR(1043, 1015, -1, "character varying"),
  DATE(1082, 1182, 4, "date"),
  TIMESTAMP(1114, 1115, 8, "timestamp without time zone"),
  TIMESTAMPTZ(1184, 1185, 8, "timestamp with time zone"),
  INTERVAL(1186, 1187, 16, "interval");

  private final int oid;
  private final int arrayOid;
  private final int sizeBytes;
  private final String sqlName;

  PostgresType(int oid, int arrayOid, int sizeBytes, String sqlName) {
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.sizeBytes = sizeBytes;
    this.sqlName = sqlName;
  }

  public static @Nullable PostgresType findByOid(int oid) {
    return Stream.of(values()).filter(type -> type.oid == oid).findFirst().orElse(null);
  }

  /** Returns the type of the elements. */
  public static @Nullable PostgresType findByArrayOid(int oid) {
    return Stream.of(values()).filter(type -> type.arrayOid == oid).findFirst().orElse(null);
  }

  public static PostgresType fromColumnType(ColumnType type) {
    return switch (type.kind()) {
      case INT -> INT4;
      case BIGINT -> INT8;
      case DECIMAL -> NUMERIC;
      case DOUBLE -> FLOAT8;
      case VARCHAR -> TEXT;
      case BOOLEAN -> BOOL;
      case TIMESTAMP -> TIMESTAMPTZ;
    };
  }

  public boolean isText() {
    return this == TEXT || this == VARCHAR;
  }

  public int getOid() {
    return oid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  /** Returns -1 if the size varies. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  public String getSqlName() {
    return sqlName;
  }
}
