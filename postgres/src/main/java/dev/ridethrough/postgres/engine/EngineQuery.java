package dev.ridethrough.postgres.engine;

import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.runtime.result.RowCursor;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A SELECT that is planned in the {@link Engine}. It starts to run when its first row is read. */
public final class EngineQuery implements RowCursor {
  private static final int MAX_BATCH_BYTES = 256 << 10;
  private static final int VALUE_BYTES = 32;

  private final QueryPlan plan;
  private final EngineConnection connection;
  private final PreparedStatement statement;
  private final Queue<@Nullable Object[]> batch = new ArrayDeque<>();
  private @Nullable ChunkRows rows;
  private boolean isAtEnd;

  public EngineQuery(Engine engine, QueryPlan plan, Cancellation cancellation) {
    this.plan = plan;
    connection = new EngineConnection(engine, plan, cancellation);
    try {
      statement = connection.prepareQuery();
    } catch (RuntimeException | StackOverflowError e) {
      connection.close();
      throw e;
    }
  }

  public List<Field> getFields() {
    return plan.fields();
  }

  /** Returns why the output so far may be inexact without showing it, or null. */
  public @Nullable String findWarning() {
    return plan.warningCheck().get();
  }

  @Override
  public @Nullable Object @Nullable [] readRow() {
    if (batch.isEmpty() && !isAtEnd) {
      isAtEnd = connection.callEngine(this::readBatch);
    }
    return batch.poll();
  }

  @Override
  public void close() {
    connection.close();
  }

  /** Returns whether it has reached the end. */
  private boolean readBatch() throws SQLException {
    if (rows == null) {
      rows = new ChunkRows(statement, plan.fields().size());
    }
    for (long byteCount = 0; byteCount < MAX_BATCH_BYTES; ) {
      @Nullable Object[] row = rows.readRow();
      if (row == null) {
        return true;
      }
      for (int index = 0; index < row.length; index++) {
        Object value = row[index];
        byteCount += VALUE_BYTES + (value instanceof String text ? text.length() : 0);
        row[index] = value == null ? null : plan.decoders().get(index).apply(value);
      }
      batch.add(row);
    }
    return false;
  }
}
