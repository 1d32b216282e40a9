package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.postgres.compiler.QueryCompiler;
import dev.ridethrough.postgres.engine.Cancellation;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.EngineQuery;
import dev.ridethrough.postgres.engine.QueryPlan;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.remote.EngineProtocol.Operation;
import dev.ridethrough.postgres.remote.EngineProtocol.Response;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.type.PostgresException;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The engine process's end of one {@link EngineClient}. One thread reads the requests, so that it
 * notices a cancellation while another runs them.
 */
final class EngineSession {
  /** The engine's parser and planner recurse on this stack, up to their own limit of depth. */
  private static final long STACK_BYTES = 16 << 20;

  private final EngineServer server;
  private final SocketChannel channel;
  private final RemoteResultSource source;
  private final Cancellation cancellation = new Cancellation();
  private final Map<Long, EngineQuery> queriesByNumber = new HashMap<>();

  private EngineSession(EngineServer server, SocketChannel channel, RemoteResultSource source) {
    this.server = server;
    this.channel = channel;
    this.source = source;
  }

  static void serveConnection(EngineServer server, SocketChannel channel) {
    try (channel;
        RemoteResultSource source =
            new RemoteResultSource(
                server.sourceSocket(),
                SourceProtocol.readFrame(channel).readUuid(),
                server.cache());
        ExecutorService executor =
            Executors.newSingleThreadExecutor(
                Thread.ofPlatform().name("postgres-query").stackSize(STACK_BYTES).factory())) {
      SourceProtocol.writeFrame(channel, Response.RESULT.createFrame());
      new EngineSession(server, channel, source).readRequests(executor);
    } catch (IOException _) {
      // The session has ended.
    }
  }

  private void readRequests(ExecutorService executor) throws IOException {
    try {
      while (true) {
        ByteReader request = SourceProtocol.readFrame(channel);
        switch (Operation.values()[request.readByte()]) {
          case CANCEL_CALL -> cancellation.requestCancellation();
          case CLOSE_QUERY -> executor.execute(() -> closeQuery(request.readVarLong()));
          case DESCRIBE_QUERY -> startCall(executor, result -> describeQuery(request, result));
          case INFER_PARAMETER_TYPES -> startCall(executor, result -> inferTypes(request, result));
          case OPEN_QUERY -> startCall(executor, result -> openQuery(request, result));
          case TRANSFER_ROWS -> startCall(executor, result -> transferRows(request, result));
        }
      }
    } finally {
      cancellation.markDisconnected();
      executor.execute(() -> queriesByNumber.values().forEach(EngineQuery::close));
    }
  }

  private void startCall(ExecutorService executor, Consumer<ByteWriter> call) {
    cancellation.clearRequest();
    executor.execute(() -> sendFrame(runCall(call)));
  }

  /** Catches errors too, because the session waits for a response. */
  private static ByteWriter runCall(Consumer<ByteWriter> call) {
    try {
      ByteWriter result = Response.RESULT.createFrame();
      call.accept(result);
      return result;
    } catch (RuntimeException | Error e) {
      PostgresException error = PostgresException.fromCause(e);
      return Response.ERROR
          .createFrame()
          .writeString(error.getState().name())
          .writeString(String.valueOf(error.getMessage()));
    }
  }

  private void describeQuery(ByteReader request, ByteWriter result) {
    EngineProtocol.writeFields(result, compileQuery(request).fields());
  }

  private void inferTypes(ByteReader request, ByteWriter result) {
    QueryRequest query = EngineProtocol.readQuery(request);
    result.writeList(
        QueryCompiler.inferParameterTypes(createContext(query), query.tokens(), query.parameters()),
        oid -> result.writeVarLong(oid));
  }

  private void openQuery(ByteReader request, ByteWriter result) {
    long queryNumber = request.readVarLong();
    QueryPlan plan = compileQuery(request);
    queriesByNumber.put(queryNumber, new EngineQuery(server.engine(), plan, cancellation));
    EngineProtocol.writeFields(result, plan.fields());
  }

  /** Closes the query after its last row. The rows before a failure are sent. */
  private void transferRows(ByteReader request, ByteWriter result) {
    long queryNumber = request.readVarLong();
    long maxRowCount = request.readLong();
    EngineQuery query = Objects.requireNonNull(queriesByNumber.get(queryNumber));
    MessageWriter writer = new MessageWriter(this::sendMessages);
    Consumer<@Nullable Object[]> rowWriter =
        EngineProtocol.readFormat(request).createRowWriter(query.getFields(), writer);
    long rowCount = 0;
    try {
      while (rowCount < maxRowCount) {
        @Nullable Object[] row = query.readRow();
        if (row == null) {
          closeQuery(queryNumber);
          break;
        }
        rowWriter.accept(row);
        rowCount++;
      }
    } finally {
      writer.flushMessages();
    }
    result.writeLong(rowCount).writeOptional(query.findWarning(), result::writeString);
  }

  private void closeQuery(long queryNumber) {
    if (queriesByNumber.remove(queryNumber) instanceof EngineQuery query) {
      query.close();
    }
  }

  private QueryPlan compileQuery(ByteReader request) {
    QueryRequest query = EngineProtocol.readQuery(request);
    return QueryCompiler.compileStatement(createContext(query), query.tokens(), query.parameters());
  }

  private StatementContext createContext(QueryRequest query) {
    return new StatementContext(
        new Catalog(source, server.decoder(), query.settings()),
        query.settings(),
        cancellation,
        query.time(),
        server.engine().catalogTables());
  }

  private void sendMessages(ByteBuf messages) {
    sendFrame(
        Response.MESSAGES
            .createFrame()
            .writeRawBytes(
                messages.array(),
                messages.arrayOffset() + messages.readerIndex(),
                messages.readableBytes()));
  }

  private void sendFrame(ByteWriter frame) {
    try {
      SourceProtocol.writeFrame(channel, frame);
    } catch (IOException _) {
      cancellation.markDisconnected();
    }
  }
}
