package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.compiler.QueryCompiler;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.engine.EngineQuery;
import dev.ridethrough.postgres.engine.QueryPlan;
import dev.ridethrough.postgres.engine.RowFeed;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.runtime.api.ResultSource;
import dev.ridethrough.runtime.result.RowCursor;
import dev.ridethrough.runtime.result.RowDecoder;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens and executes portals, for both the simple and the extended protocol. */
record StatementRunner(
    Engine engine,
    ResultSource source,
    RowDecoder decoder,
    Login login,
    SessionState state,
    MessageWriter writer) {
  /** Plans a query, and adds its portal to the session. */
  Portal openPortal(String name, Statement statement, List<Parameter> parameters) {
    state.checkStatementAllowed(statement);
    Portal portal = new Portal(statement, parameters);
    state.addPortal(name, portal);
    try {
      openRows(portal);
    } catch (RuntimeException e) {
      state.discardPortal(portal);
      throw e;
    }
    return portal;
  }

  /** Returns null if {@code statement} has no rows. */
  @Nullable List<Field> describeStatement(Statement statement, List<Parameter> parameters) {
    if (statement instanceof Statement.Select(List<Token> tokens)) {
      return QueryCompiler.compileStatement(createContext(), tokens, parameters).fields();
    }
    Portal portal = new Portal(statement, parameters);
    openRows(portal);
    portal.closeRows();
    return portal.fields;
  }

  StatementContext createContext() {
    return new StatementContext(
        createCatalog(),
        state.getSettings(),
        login.cancellation(),
        state.readTransactionTime(),
        engine.catalogTables());
  }

  /** {@code maxRowCount} suspends a query's portal. */
  void executePortal(Portal portal, long maxRowCount) {
    state.checkStatementAllowed(portal.statement);
    switch (portal.statement) {
      case Statement.Empty _ -> writer.writeMessage('I');
      case Statement.Query query -> {
        long rowCount = transferRows(portal, maxRowCount, null, createRowWriter(portal));
        if (rowCount == maxRowCount) {
          writer.writeMessage('s');
        } else {
          writer.writeCommandComplete(
              query instanceof Statement.Show ? "SHOW" : "SELECT " + rowCount);
        }
      }
      case Statement.Fetch fetch -> {
        long rowCount =
            transferRows(
                state.getPortal(fetch.name()),
                fetch.maxRowCount(),
                fetch.timeout(),
                fetch.isMove() ? _ -> {} : createRowWriter(portal));
        writer.writeCommandComplete((fetch.isMove() ? "MOVE " : "FETCH ") + rowCount);
      }
      case Statement.Copy copy -> copyRows(copy, portal.parameters);
      case Statement.Declare declare -> {
        openPortal(declare.name(), declare.query(), portal.parameters).isHeld =
            declare.isHeld() || state.getStatus() == SessionState.Status.IDLE;
        writer.writeCommandComplete("DECLARE CURSOR");
      }
      case Statement.Close(String name) -> {
        if (name != null) {
          state.getPortal(name);
        }
        state.closePortals(name);
        writer.writeCommandComplete("CLOSE CURSOR");
      }
      case Statement.Transaction(var action) ->
          writer.writeCommandComplete(state.applyTransaction(action));
      case Statement.Set change -> {
        state.applySetting(change);
        writer.writeCommandComplete("SET");
      }
      case Statement.Deallocate(String name) -> {
        state.removeStatements(name);
        writer.writeCommandComplete(name == null ? "DEALLOCATE ALL" : "DEALLOCATE");
      }
      case Statement.Unlisten _ -> writer.writeCommandComplete("UNLISTEN");
      case Statement.Discard _ -> {
        state.closePortals(null);
        state.removeStatements(null);
        state.applySetting(new Statement.Set(null, null, false));
        writer.writeCommandComplete("DISCARD ALL");
      }
    }
  }

  private void openRows(Portal portal) {
    switch (portal.statement) {
      case Statement.Select(List<Token> tokens) -> {
        QueryPlan plan = QueryCompiler.compileStatement(createContext(), tokens, portal.parameters);
        portal.setRows(plan.fields(), new EngineQuery(engine, plan, login.cancellation()));
      }
      case Statement.Subscribe subscribe -> {
        Catalog catalog = createCatalog();
        Catalog.Table table = catalog.findTable(subscribe.schema(), subscribe.table());
        portal.setRows(
            table.createLayout().columns().stream()
                .map(column -> new Field(column.name(), PostgresType.fromColumnType(column.type())))
                .toList(),
            catalog.openFeed(table));
      }
      case Statement.Show(String name) ->
          portal.setRows(
              List.of(new Field(name, PostgresType.TEXT)),
              RowCursor.fromRows(
                  List.<@Nullable Object[]>of(new Object[] {state.getSettings().getValue(name)})));
      case Statement.Fetch fetch when !fetch.isMove() ->
          portal.fields = state.getPortal(fetch.name()).fields;
      default -> {}
    }
  }

  private Consumer<@Nullable Object[]> createRowWriter(Portal portal) {
    RowEncoder encoder =
        new RowEncoder(Objects.requireNonNull(portal.fields), state.getSettings().getZone());
    return row ->
        writer.writeMessage('D', body -> encoder.writeDataRow(body, row, portal::isBinaryColumn));
  }

  private void copyRows(Statement.Copy copy, List<Parameter> parameters) {
    Portal portal = openPortal("", copy.query(), parameters);
    List<Field> fields = Objects.requireNonNull(portal.fields);
    RowEncoder encoder = new RowEncoder(fields, state.getSettings().getZone());
    Consumer<@Nullable Object[]> rowWriter =
        row -> writer.writeMessage('d', body -> encoder.writeCopyRow(body, row, copy.isCsv()));
    writer.writeMessage(
        'H',
        body -> body.writeByte(0).writeShort(fields.size()).writeZero(Short.BYTES * fields.size()));
    if (copy.hasHeader()) {
      rowWriter.accept(fields.stream().map(Field::name).toArray());
    }
    long rowCount = 0;
    do {
      writer.flushMessages();
      rowCount += transferRows(portal, Long.MAX_VALUE, null, rowWriter);
    } while (portal.findFeed() != null);
    writer.writeMessage('c');
    writer.writeCommandComplete("COPY " + rowCount);
  }

  /** A subscription waits for its first row, up to {@code timeout}, and ends after a version. */
  private long transferRows(
      Portal portal,
      long maxRowCount,
      @Nullable Duration timeout,
      Consumer<@Nullable Object[]> rowWriter) {
    long rowCount = 0;
    boolean isWaiting = false;
    try {
      while (rowCount < maxRowCount) {
        @Nullable Object[] row = portal.readRow();
        if (row == null && rowCount == 0 && portal.findFeed() instanceof RowFeed feed) {
          isWaiting = true;
          awaitRows(feed, timeout);
          isWaiting = false;
          row = portal.readRow();
        }
        if (row == null) {
          break;
        }
        rowWriter.accept(row);
        rowCount++;
      }
    } catch (RuntimeException e) {
      // A subscription that fails while it waits keeps its position.
      if (!isWaiting) {
        state.discardPortal(portal);
      }
      throw e;
    }
    if (portal.takeWarning() instanceof String warning) {
      writer.writeReport("WARNING", new PostgresException(SqlState.WARNING, warning));
    }
    return rowCount;
  }

  private void awaitRows(RowFeed feed, @Nullable Duration timeout) {
    long startNanos = System.nanoTime();
    login.cancellation().disableTimeout();
    login.cancellation().checkCancellation();
    feed.awaitRows(
        () -> {
          login.cancellation().checkCancellation();
          return timeout != null
              && Duration.ofNanos(System.nanoTime() - startNanos).compareTo(timeout) >= 0;
        });
  }

  private Catalog createCatalog() {
    return new Catalog(source, decoder, state.getSettings());
  }
}
