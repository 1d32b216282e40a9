package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.postgres.remote.SourceProtocol.Operation;
import dev.ridethrough.runtime.api.ResultSource;
import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/** The gateway's end of one {@link RemoteResultSource}. */
public final class SourceServer {
  private record QueryKey(UUID jobId, int queryIndex) {}

  private final ResultSource source;

  /**
   * The queries that the connection has listed, of jobs that still exist. A cursor keeps its
   * query's index after an update has given the query another.
   */
  private final Map<QueryKey, QueryHandle> queriesByKey = new HashMap<>();

  private SourceServer(ResultSource source) {
    this.source = source;
  }

  /** Serves each connection on a virtual thread, until {@code listener} is closed. */
  public static void acceptConnections(
      ServerSocketChannel listener, Map<UUID, ResultSource> sourcesByKey) {
    try {
      while (true) {
        SocketChannel channel = listener.accept();
        Thread.startVirtualThread(() -> serveConnection(channel, sourcesByKey));
      }
    } catch (IOException _) {
      // The query process has ended.
    }
  }

  private static void serveConnection(SocketChannel channel, Map<UUID, ResultSource> sourcesByKey) {
    try (channel) {
      ResultSource source = sourcesByKey.get(SourceProtocol.readFrame(channel).readUuid());
      if (source == null) {
        return;
      }
      SourceServer server = new SourceServer(source);
      while (true) {
        ByteReader request = SourceProtocol.readFrame(channel);
        ByteWriter response = new ByteWriter().writeBoolean(true);
        try {
          server.handleRequest(request, response);
        } catch (ServingException e) {
          response = new ByteWriter().writeBoolean(false);
          response.writeString(e.getCode().name()).writeString(String.valueOf(e.getMessage()));
        }
        SourceProtocol.writeFrame(channel, response);
      }
    } catch (IOException _) {
      // The session has ended.
    }
  }

  private void handleRequest(ByteReader request, ByteWriter response) {
    switch (Operation.values()[request.readByte()]) {
      case CHECK_TOKEN -> source.checkToken();
      case LIST_QUERIES -> {
        List<QueryHandle> queries = source.listQueries();
        Set<UUID> jobIds = queries.stream().map(QueryHandle::jobId).collect(Collectors.toSet());
        queriesByKey.keySet().removeIf(key -> !jobIds.contains(key.jobId));
        queries.forEach(
            query -> queriesByKey.put(new QueryKey(query.jobId(), query.queryIndex()), query));
        response.writeList(
            queries,
            query ->
                response
                    .writeUuid(query.jobId())
                    .writeVarLong(query.plan().getVersion())
                    .writeVarLong(query.queryIndex()));
      }
      case READ_PLAN ->
          response.writeBytes(
              JsonCodec.encodeValue(SourceProtocol.PLAN_FORMAT_VERSION, readQuery(request).plan()));
      case READ_PAGE ->
          writePage(
              response,
              source.readPage(readQuery(request), request.readLong(), request.readLong()));
      case CHECK_PENDING_WINDOWS ->
          response.writeBoolean(
              source.hasPendingWindows(readQuery(request), request.readLong(), request.readLong()));
      case READ_LATEST -> writePage(response, source.readLatest(readQuery(request)));
      case OPEN_SUBSCRIPTION ->
          SourceProtocol.writeSubscription(response, source.openSubscription(readQuery(request)));
      case POLL_BATCH -> {
        Subscription.Batch batch =
            source.pollBatch(SourceProtocol.readSubscription(request, readQuery(request)));
        SourceProtocol.writeSubscription(writeResults(response, batch.results()), batch.next());
      }
      case READ_RECORD -> {
        ServedResult result = SourceProtocol.readResult(request, readQuery(request));
        response.writeBytes(source.createRecordSource(result).apply(request.readVarInt()));
      }
    }
  }

  private QueryHandle readQuery(ByteReader request) {
    UUID jobId = request.readUuid();
    QueryHandle query = queriesByKey.get(new QueryKey(jobId, request.readVarInt()));
    if (query == null) {
      throw ServingException.ofUnknownJob(jobId.toString());
    }
    return query;
  }

  private static void writePage(ByteWriter response, ResultSource.Page page) {
    writeResults(response, page.results()).writeBoolean(page.isLast());
  }

  private static ByteWriter writeResults(ByteWriter response, List<ServedResult> results) {
    return response.writeList(results, result -> SourceProtocol.writeResult(response, result));
  }
}
