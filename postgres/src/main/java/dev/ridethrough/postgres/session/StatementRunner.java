package dev.ridethrough.postgres.session;

import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.RowFeed;
import dev.ridethrough.postgres.remote.EngineClient;
import dev.ridethrough.postgres.remote.QueryRequest;
import dev.ridethrough.postgres.remote.RemoteQuery;
import dev.ridethrough.postgres.statement.Statement;
import dev.ridethrough.postgres.statement.Token;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.transport.RowFormat;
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
    EngineClient engine,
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
      return engine.describeQuery(createRequest(tokens, parameters));
    }
    Portal portal = new Portal(statement, parameters);
    openRows(portal);
    portal.closeRows();
    return portal.fields;
  }

  QueryRequest createRequest(List<Token> tokens, List<Parameter> parameters) {
    return new QueryRequest(tokens, parameters, state.getSettings(), state.readTransactionTime());
  }

  /** {@code maxRowCount} suspends a query's portal. */
  void executePortal(Portal portal, long maxRowCount) {
    state.checkStatementAllowed(portal.statement);
    switch (portal.statement) {
      case Statement.Empty _ -> writer.writeMessage('I');
      case Statement.Query query -> {
        long rowCount =
            transferRows(portal, maxRowCount, null, createFormat(RowFormat.Kind.DATA_ROW, portal));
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
                createFormat(
                    fetch.isMove() ? RowFormat.Kind.NONE : RowFormat.Kind.DATA_ROW, portal));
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
      case Statement.Select(List<Token> tokens) ->
          portal.setQuery(engine.openQuery(createRequest(tokens, portal.parameters)));
      case Statement.Subscribe subscribe -> {
        Catalog catalog = new Catalog(source, decoder, state.getSettings());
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

  private RowFormat createFormat(RowFormat.Kind kind, Portal portal) {
    return new RowFormat(kind, portal.binaryFlags, state.getSettings().getZone());
  }

  private void copyRows(Statement.Copy copy, List<Parameter> parameters) {
    Portal portal = openPortal("", copy.query(), parameters);
    List<Field> fields = Objects.requireNonNull(portal.fields);
    RowFormat format =
        createFormat(copy.isCsv() ? RowFormat.Kind.COPY_CSV : RowFormat.Kind.COPY_TEXT, portal);
    writer.writeMessage(
        'H',
        body -> body.writeByte(0).writeShort(fields.size()).writeZero(Short.BYTES * fields.size()));
    if (copy.hasHeader()) {
      format.createRowWriter(fields, writer).accept(fields.stream().map(Field::name).toArray());
    }
    long rowCount = 0;
    do {
      writer.flushMessages();
      rowCount += transferRows(portal, Long.MAX_VALUE, null, format);
    } while (portal.findFeed() != null);
    writer.writeMessage('c');
    writer.writeCommandComplete("COPY " + rowCount);
  }

  private long transferRows(
      Portal portal, long maxRowCount, @Nullable Duration timeout, RowFormat format) {
    long rowCount =
        portal.findQuery() instanceof RemoteQuery query
            ? transferRemoteRows(portal, query, maxRowCount, format)
            : transferLocalRows(portal, maxRowCount, timeout, format);
    if (portal.takeWarning() instanceof String warning) {
      writer.writeReport("WARNING", new PostgresException(SqlState.WARNING, warning));
    }
    return rowCount;
  }

  private long transferRemoteRows(
      Portal portal, RemoteQuery query, long maxRowCount, RowFormat format) {
    try {
      long rowCount = query.transferRows(maxRowCount, format, writer);
      if (rowCount < maxRowCount) {
        portal.closeRows();
      }
      return rowCount;
    } catch (RuntimeException e) {
      state.discardPortal(portal);
      throw e;
    }
  }

  /** A subscription waits for its first row, up to {@code timeout}, and ends after a version. */
  private long transferLocalRows(
      Portal portal, long maxRowCount, @Nullable Duration timeout, RowFormat format) {
    Consumer<@Nullable Object[]> rowWriter =
        format.createRowWriter(Objects.requireNonNullElse(portal.fields, List.of()), writer);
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
}
