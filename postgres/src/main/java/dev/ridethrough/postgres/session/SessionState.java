package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.engine.Settings;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.Statement.Transaction.Action;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.SqlState;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A session's settings, prepared statements, portals and transaction. Nothing is written, so a
 * transaction only scopes portals, settings and {@code now()}.
 */
final class SessionState {
  private static final int MAX_PORTAL_COUNT = 16;
  private static final int MAX_PREPARED_TEXT_LENGTH = 256 << 10;

  /** What a prepared statement counts for besides its text. */
  private static final int PREPARED_OVERHEAD_LENGTH = 64;

  /** The status in ReadyForQuery. */
  enum Status {
    IDLE('I'),
    IN_TRANSACTION('T'),
    FAILED('E');

    final char code;

    Status(char code) {
      this.code = code;
    }
  }

  /**
   * It keeps the text, which is far smaller than its tokens. A type of 0 is not specified. {@code
   * fields} are null until the statement is first described or bound.
   */
  record PreparedStatement(
      String sql, List<Integer> parameterTypeOids, @Nullable List<Field> fields) {
    private int computeLength() {
      return PREPARED_OVERHEAD_LENGTH + sql.length() + parameterTypeOids.size();
    }
  }

  private final Map<String, PreparedStatement> statementsByName = new HashMap<>();
  private final Map<String, Portal> portalsByName = new HashMap<>();
  private final Settings initialSettings;
  private Settings settings;
  private Settings settingsAfterCommit;
  private Settings settingsAfterRollback;
  private Status status = Status.IDLE;
  private Instant transactionTime = Instant.EPOCH;

  SessionState(Settings initialSettings) {
    this.initialSettings = initialSettings;
    settings = initialSettings;
    settingsAfterCommit = initialSettings;
    settingsAfterRollback = initialSettings;
  }

  Settings getSettings() {
    return settings;
  }

  Status getStatus() {
    return status;
  }

  Instant readTransactionTime() {
    return status == Status.IDLE ? Instant.now() : transactionTime;
  }

  void applySetting(Statement.Set change) {
    settings = applyChange(settings, change);
    if (!change.isLocal()) {
      settingsAfterCommit = applyChange(settingsAfterCommit, change);
    }
  }

  /** Throws if the transaction has failed, unless {@code statement} ends the failure. */
  void checkStatementAllowed(Statement statement) {
    boolean endsFailure =
        statement instanceof Statement.Transaction(Action action)
            && List.of(Action.COMMIT, Action.ROLLBACK, Action.ROLLBACK_TO_SAVEPOINT)
                .contains(action);
    if (status == Status.FAILED && !endsFailure && !(statement instanceof Statement.Empty)) {
      throw SqlState.FAILED_TRANSACTION.createError(
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Returns the command tag. */
  String applyTransaction(Action action) {
    boolean isCommitted = action == Action.COMMIT && status != Status.FAILED;
    if (action == Action.COMMIT || action == Action.ROLLBACK) {
      endTransaction(isCommitted);
      return isCommitted ? "COMMIT" : "ROLLBACK";
    }
    if (status == Status.IDLE && action != Action.BEGIN) {
      throw SqlState.NO_TRANSACTION.createError(
          "a savepoint can only be used in a transaction block");
    }
    transactionTime = readTransactionTime();
    status = Status.IN_TRANSACTION;
    return action == Action.ROLLBACK_TO_SAVEPOINT ? "ROLLBACK" : action.name();
  }

  void endImplicitTransaction() {
    if (status == Status.IDLE) {
      endTransaction(true);
    }
  }

  void failTransaction() {
    if (status == Status.IDLE) {
      endTransaction(false);
    } else {
      status = Status.FAILED;
    }
  }

  /** The unnamed statement is replaced, and has no share in the limit. */
  void addStatement(String name, PreparedStatement statement) {
    if (!name.isEmpty()) {
      if (statementsByName.containsKey(name)) {
        throw SqlState.DUPLICATE_STATEMENT.createError(
            "prepared statement \"%s\" already exists", name);
      }
      long length =
          statementsByName.entrySet().stream()
              .filter(entry -> !entry.getKey().isEmpty())
              .mapToLong(entry -> entry.getKey().length() + entry.getValue().computeLength())
              .sum();
      if (length + name.length() + statement.computeLength() > MAX_PREPARED_TEXT_LENGTH) {
        throw SqlState.LIMIT_EXCEEDED.createError(
            "the session's prepared statements exceed %d characters; deallocate some",
            MAX_PREPARED_TEXT_LENGTH);
      }
    }
    statementsByName.put(name, statement);
  }

  PreparedStatement getStatement(String name) {
    PreparedStatement statement = statementsByName.get(name);
    if (statement == null) {
      throw SqlState.STATEMENT_NOT_FOUND.createError(
          "prepared statement \"%s\" does not exist", name);
    }
    return statement;
  }

  /** A client decodes rows by the first description, but an update of a job may change columns. */
  void checkColumns(String statementName, List<Field> fields) {
    PreparedStatement statement = getStatement(statementName);
    if (statement.fields == null) {
      replaceStatement(
          statementName, new PreparedStatement(statement.sql, statement.parameterTypeOids, fields));
    } else if (!statement.fields.equals(fields)) {
      throw SqlState.STALE_STATEMENT.createError("cached plan must not change result type");
    }
  }

  void replaceStatement(String name, PreparedStatement statement) {
    statementsByName.replace(name, statement);
  }

  /** Null stands for all. */
  void removeStatements(@Nullable String name) {
    statementsByName.keySet().removeIf(each -> name == null || each.equals(name));
  }

  /** Replaces the unnamed portal. */
  void addPortal(String name, Portal portal) {
    if (name.isEmpty()) {
      closePortals(name);
    } else if (portalsByName.containsKey(name)) {
      throw SqlState.DUPLICATE_CURSOR.createError("cursor \"%s\" already exists", name);
    } else if (portalsByName.values().stream().filter(Portal::holdsRows).count() >= MAX_PORTAL_COUNT
        || portalsByName.size() >= MAX_PORTAL_COUNT * MAX_PORTAL_COUNT) {
      throw SqlState.LIMIT_EXCEEDED.createError(
          "the session has its limit of %d open cursors", MAX_PORTAL_COUNT);
    }
    portalsByName.put(name, portal);
  }

  Portal getPortal(String name) {
    Portal portal = portalsByName.get(name);
    if (portal == null) {
      throw SqlState.CURSOR_NOT_FOUND.createError("cursor \"%s\" does not exist", name);
    }
    return portal;
  }

  /** Null stands for all. */
  void closePortals(@Nullable String name) {
    closeMatchingPortals(entry -> name == null || entry.getKey().equals(name));
  }

  /** Removes a portal that has failed, so that its remaining rows cannot look like none. */
  void discardPortal(Portal portal) {
    closeMatchingPortals(entry -> entry.getValue() == portal);
  }

  boolean holdsRows() {
    return portalsByName.values().stream().anyMatch(Portal::holdsRows);
  }

  private void closeMatchingPortals(Predicate<Map.Entry<String, Portal>> condition) {
    portalsByName.entrySet().stream()
        .filter(condition)
        .forEach(entry -> entry.getValue().closeRows());
    portalsByName.entrySet().removeIf(condition);
  }

  private void endTransaction(boolean isCommitted) {
    settings = isCommitted ? settingsAfterCommit : settingsAfterRollback;
    settingsAfterCommit = settings;
    settingsAfterRollback = settings;
    status = Status.IDLE;
    closeMatchingPortals(entry -> !entry.getValue().isHeld);
  }

  private Settings applyChange(Settings current, Statement.Set change) {
    if (change.name() == null) {
      return initialSettings;
    }
    return current.withValue(
        change.name(),
        change.value() == null ? initialSettings.getValue(change.name()) : change.value());
  }
}
