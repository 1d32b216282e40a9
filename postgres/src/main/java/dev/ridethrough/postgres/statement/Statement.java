package dev.ridethrough.postgres.statement;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A parsed statement. The inside of a {@link Select} is parsed when it is compiled. */
public sealed interface Statement {
  /** A statement that has rows of its own. */
  sealed interface Query extends Statement {}

  /** SELECT, WITH, VALUES or TABLE. */
  record Select(List<Token> tokens) implements Query {}

  /** {@code schema} is null if the name is not qualified. */
  record Subscribe(@Nullable String schema, String table) implements Query {}

  /** SHOW of one setting. */
  record Show(String name) implements Query {}

  /** Text without a statement. */
  record Empty() implements Statement {}

  /** Its action's name is the command tag. */
  record Transaction(Action action) implements Statement {
    /** What the statement does. */
    public enum Action {
      BEGIN,
      COMMIT,
      ROLLBACK,
      SAVEPOINT,
      RELEASE,
      ROLLBACK_TO_SAVEPOINT
    }
  }

  /** A null {@code name} stands for all settings, and a null {@code value} for the default. */
  record Set(@Nullable String name, @Nullable String value, boolean isLocal) implements Statement {}

  /** UNLISTEN, with which pools reset a session. No session can listen. */
  record Unlisten() implements Statement {}

  /** DISCARD ALL. */
  record Discard() implements Statement {}

  /** A null {@code name} stands for all prepared statements. */
  record Deallocate(@Nullable String name) implements Statement {}

  /** DECLARE of a cursor. */
  record Declare(String name, Query query, boolean isHeld) implements Statement {}

  /** FETCH, or MOVE, which sends no rows. {@code timeout} limits the wait of a subscription. */
  record Fetch(String name, long maxRowCount, @Nullable Duration timeout, boolean isMove)
      implements Statement {}

  /** A null {@code name} stands for all cursors. */
  record Close(@Nullable String name) implements Statement {}

  /** COPY TO STDOUT. */
  record Copy(Query query, boolean isCsv, boolean hasHeader) implements Statement {}
}
