package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.postgres.remote.EngineProtocol.Operation;
import dev.ridethrough.postgres.transport.MessageWriter;
import dev.ridethrough.postgres.transport.RowFormat;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.SqlState;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A SELECT that is open in the engine process. If that process ends, the query starts again in the
 * next one, unless the client has passed a row: a second run may have other rows, in another order.
 */
public final class RemoteQuery {
  private final EngineClient client;
  private final long queryNumber;
  private final QueryRequest request;
  private final List<Field> fields;

  /** The connection on which the query is open; null after its last row. */
  private @Nullable EngineChannel channel;

  private boolean hasPassedRow;
  private @Nullable String warning;

  RemoteQuery(EngineClient client, long queryNumber, QueryRequest request) {
    this.client = client;
    this.queryNumber = queryNumber;
    this.request = request;
    fields = client.callEngine(this::openQuery);
  }

  public List<Field> getFields() {
    return fields;
  }

  /** Returns why the output so far may be inexact without showing it, or null. */
  public @Nullable String findWarning() {
    return warning;
  }

  /** Returns the count of rows, which is below {@code maxRowCount} only at the query's end. */
  public long transferRows(long maxRowCount, RowFormat format, MessageWriter writer) {
    ByteWriter transfer =
        EngineProtocol.writeFormat(
            Operation.TRANSFER_ROWS
                .createRequest()
                .writeVarLong(queryNumber)
                .writeLong(maxRowCount),
            format);
    ByteReader result =
        client.callEngine(
            current -> {
              if (current != channel) {
                reopenQuery(current);
              }
              return current.sendCall(
                  transfer,
                  messages -> {
                    hasPassedRow = true;
                    client.releaseRetryPermit();
                    writer.writeEncodedMessages(messages);
                  });
            });
    long rowCount = result.readLong();
    warning = result.readOptional(result::readString);
    hasPassedRow |= rowCount > 0;
    if (rowCount < maxRowCount) {
      channel = null;
    }
    return rowCount;
  }

  public void close() {
    if (channel != null) {
      channel.sendNotification(Operation.CLOSE_QUERY.createRequest().writeVarLong(queryNumber));
      channel = null;
    }
  }

  private List<Field> openQuery(EngineChannel current) throws IOException {
    ByteReader result =
        current.sendCall(
            EngineProtocol.writeQuery(
                Operation.OPEN_QUERY.createRequest().writeVarLong(queryNumber), request));
    channel = current;
    return EngineProtocol.readFields(result);
  }

  private void reopenQuery(EngineChannel current) throws IOException {
    if (hasPassedRow) {
      throw SqlState.OUT_OF_MEMORY.createError(
          "the gateway's engine process ended after this statement had returned rows, probably"
              + " because a query needed too much memory; run the statement again");
    }
    if (!openQuery(current).equals(fields)) {
      throw SqlState.STALE_STATEMENT.createError("cached plan must not change result type");
    }
  }
}
