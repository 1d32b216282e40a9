package dev.ridethrough.postgres.engine;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.nio.ByteBuffer;
import java.sql.Connection;
import org.duckdb.DuckDBConnection;

/**
 * Interrupts a connection's query through the driver's internals, because {@code Statement.cancel}
 * does nothing while a streamed result computes its next chunk. SelectTest covers both phases.
 */
final class Interrupts {
  private static final Field HANDLE;
  private static final Method INTERRUPT;

  static {
    try {
      HANDLE = DuckDBConnection.class.getDeclaredField("connRef");
      INTERRUPT =
          Class.forName("org.duckdb.DuckDBNative")
              .getDeclaredMethod("duckdb_jdbc_interrupt", ByteBuffer.class);
      HANDLE.setAccessible(true);
      INTERRUPT.setAccessible(true);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("the internals of DuckDB's driver have changed", e);
    }
  }

  private Interrupts() {}

  /**
   * The caller must keep {@code connection} open meanwhile. A fetch holds the driver's own lock.
   */
  static void interruptQuery(Connection connection) {
    try {
      INTERRUPT.invoke(null, HANDLE.get(connection));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot interrupt a query", e);
    }
  }
}
