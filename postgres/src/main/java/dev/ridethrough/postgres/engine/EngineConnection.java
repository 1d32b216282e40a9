package dev.ridethrough.postgres.engine;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.type.TextValues;
import dev.ridethrough.runtime.result.RowCursor;
import java.sql.Array;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** One query's use of the {@link Engine}. Closing it frees the query's scans and memory. */
final class EngineConnection implements AutoCloseable {
  private static final long PERMIT_POLL_MILLIS = 25;

  /** About ten seconds. Planning, and one call of a function, cannot be interrupted. */
  private static final int MAX_INTERRUPT_COUNT = 400;

  /** Work in the engine. */
  interface Call<T> {
    T runCall() throws SQLException;
  }

  private static final ScopedValue<EngineConnection> CURRENT = ScopedValue.newInstance();

  private final List<ScanFunction.Scan> scans = new ArrayList<>();
  private final Engine engine;
  private final Cancellation cancellation;
  private final Connection connection;

  private final Statement control;

  private volatile boolean hasPermit;
  private int interruptCount;
  private @Nullable RuntimeException scanFailure;

  EngineConnection(Engine engine, Cancellation cancellation) {
    this.engine = engine;
    this.cancellation = cancellation;
    try {
      connection = engine.root().duplicate();
      control = connection.createStatement();
    } catch (SQLException e) {
      throw EngineErrors.convertError(e);
    }
    engine.connections().add(this);
  }

  /** Returns the connection whose call of the engine has called back on this thread. */
  static EngineConnection getCurrent() {
    return CURRENT.get();
  }

  Engine getEngine() {
    return engine;
  }

  void setTimeZone(String zoneName) {
    if (!zoneName.equals("UTC") && !zoneName.equals("Etc/UTC")) {
      callEngine(
          () -> control.execute("SET SESSION TimeZone = " + TextValues.quoteLiteral(zoneName)));
    }
  }

  /** Returns the syntax tree of one SELECT statement. */
  ObjectNode parseQuery(String sql) {
    JsonNode tree;
    try {
      tree = SyntaxNodes.MAPPER.readTree(applyFunction("json_serialize_sql", sql));
    } catch (JacksonException _) {
      throw SqlState.LIMIT_EXCEEDED.createError("the query is nested too deeply");
    }
    if (tree.path("error").asBoolean()) {
      throw tree.path("error_type").asString().equals("parser")
          ? new PostgresException(SqlState.SYNTAX_ERROR, tree.path("error_message").asString())
          : SqlState.READ_ONLY.createError("results are read-only, so only SELECT is supported");
    }
    return (ObjectNode) tree.at("/statements/0/node");
  }

  /** The statement is closed with this connection. */
  PreparedStatement prepareQuery(String sql) {
    return callEngine(() -> connection.prepareStatement(sql));
  }

  String formatQuery(ObjectNode query) {
    ObjectNode tree = SyntaxNodes.MAPPER.createObjectNode().put("error", false);
    tree.putArray("statements").addObject().set("node", query);
    return applyFunction("json_deserialize_sql", tree.toString());
  }

  /** Evaluates expressions that read no column. */
  List<@Nullable Object> evaluateConstants(List<JsonNode> expressions) {
    PreparedStatement statement = prepareQuery(formatQuery(SyntaxNodes.createSelect(expressions)));
    return callEngine(
        () -> {
          try (statement;
              ResultSet row = statement.executeQuery()) {
            row.next();
            List<@Nullable Object> values = new ArrayList<>();
            for (int column = 1; column <= expressions.size(); column++) {
              values.add(convertValue(row.getObject(column)));
            }
            return values;
          }
        });
  }

  /** Returns the argument with which the engine reads the rows of {@code opener}. */
  long addScan(List<Column> columns, Supplier<RowCursor> opener) {
    scans.add(new ScanFunction.Scan(this, columns, opener));
    return scans.size();
  }

  ScanFunction.Scan getScan(long number) {
    return scans.get(Math.toIntExact(number - 1));
  }

  /** The engine passes on only the text of an exception in a scan. */
  void recordFailure(RuntimeException failure) {
    scanFailure = failure;
  }

  <T> T callEngine(Call<T> call) {
    acquirePermit();
    try {
      T result = ScopedValue.where(CURRENT, this).call(call::runCall);
      // An interrupted or failed stream may look like a complete one.
      checkFailure();
      return result;
    } catch (SQLException e) {
      checkFailure();
      throw EngineErrors.convertError(e);
    } finally {
      releasePermit();
    }
  }

  /** Lets waiting queries run between the chunks of a long scan. */
  void yieldPermit() {
    if (engine.permits().hasQueuedThreads()) {
      releasePermit();
      acquirePermit();
    }
  }

  /** Runs on another thread. It repeats, since the start of a query clears an interrupt. */
  synchronized void interruptIfCanceled() {
    if (hasPermit && cancellation.findError() != null) {
      Interrupts.interruptQuery(connection);
      if (++interruptCount > MAX_INTERRUPT_COUNT) {
        System.out.println("ending all sessions, because a canceled query does not stop");
        Runtime.getRuntime().halt(1);
      }
    }
  }

  @Override
  public synchronized void close() {
    engine.connections().remove(this);

    try {
      connection.close();
    } catch (SQLException e) {
      throw EngineErrors.convertError(e);
    }
  }

  private static @Nullable Object convertValue(@Nullable Object value) throws SQLException {
    return switch (value) {
      case null -> null;
      case OffsetDateTime time -> time.toInstant();
      case Timestamp time -> time.toLocalDateTime();
      case Array array -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (Object element : (Object[]) array.getArray()) {
          elements.add(convertValue(element));
        }
        yield elements;
      }
      default -> value;
    };
  }

  private String applyFunction(String functionName, String argument) {
    return callEngine(
        () -> {
          try (ResultSet row =
              control.executeQuery(
                  "SELECT " + functionName + "(" + TextValues.quoteLiteral(argument) + ")")) {
            row.next();
            return row.getString(1);
          }
        });
  }

  private void checkFailure() {
    if (scanFailure != null) {
      throw scanFailure;
    }
    cancellation.checkCancellation();
  }

  private void acquirePermit() {
    try {
      do {
        cancellation.checkCancellation();
      } while (!engine.permits().tryAcquire(PERMIT_POLL_MILLIS, TimeUnit.MILLISECONDS));
      hasPermit = true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw PostgresException.fromCause(e);
    }
  }

  private void releasePermit() {
    if (hasPermit) {
      hasPermit = false;
      engine.permits().release();
    }
  }
}
