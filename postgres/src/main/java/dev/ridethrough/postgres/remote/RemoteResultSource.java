package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.JsonCodec;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.PooledCache;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import dev.ridethrough.gateway.serving.Subscription;
import dev.ridethrough.postgres.remote.SourceProtocol.Operation;
import dev.ridethrough.runtime.api.ResultSource;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.IntFunction;

/** One session's access to the gateway's results from a child process. Not thread-safe. */
public final class RemoteResultSource implements ResultSource, AutoCloseable {
  /** A generous estimate of a decoded plan. */
  private static final long PLAN_BYTES = 64 << 10;

  /** {@code number} is a plan's version, or a record's offset in the results topic. */
  private record CacheKey(UUID jobId, long number) {}

  /** The plans and records that all sessions share. Neither ever changes. */
  public static final class Cache {
    private final PooledCache<CacheKey, JobPlan> plans;
    private final PooledCache<CacheKey, byte[]> records;

    public Cache(MemoryPool pool) {
      plans = new PooledCache<>(pool, "plans", _ -> PLAN_BYTES);
      records = new PooledCache<>(pool, "result records", record -> record.length + 128);
    }
  }

  private final SocketChannel channel;
  private final Cache cache;

  public RemoteResultSource(Path socketFile, UUID sourceKey, Cache cache) throws IOException {
    this.channel = SocketChannel.open(UnixDomainSocketAddress.of(socketFile));
    this.cache = cache;
    SourceProtocol.writeFrame(channel, new ByteWriter().writeUuid(sourceKey));
  }

  @Override
  public void checkToken() {
    sendRequest(new ByteWriter().writeByte(Operation.CHECK_TOKEN.ordinal()));
  }

  @Override
  public List<QueryHandle> listQueries() {
    ByteReader response = sendRequest(new ByteWriter().writeByte(Operation.LIST_QUERIES.ordinal()));
    return response.readList(
        () -> {
          CacheKey key = new CacheKey(response.readUuid(), response.readVarLong());
          int queryIndex = response.readVarInt();
          JobPlan plan = cache.plans.findValue(key);
          if (plan == null) {
            plan =
                JsonCodec.decodeValue(
                    SourceProtocol.PLAN_FORMAT_VERSION,
                    sendRequest(createRequest(Operation.READ_PLAN, key.jobId, queryIndex))
                        .readBytes(),
                    JobPlan.class);
            cache.plans.addValue(key, plan);
          }
          return new QueryHandle(key.jobId, plan, queryIndex);
        });
  }

  @Override
  public Page readPage(QueryHandle query, long fromEndMillis, long toEndMillis) {
    ByteReader response =
        sendRequest(
            createRequest(Operation.READ_PAGE, query)
                .writeLong(fromEndMillis)
                .writeLong(toEndMillis));
    return new Page(readResults(response, query), response.readBoolean());
  }

  @Override
  public boolean hasPendingWindows(QueryHandle query, long fromEndMillis, long toEndMillis) {
    return sendRequest(
            createRequest(Operation.CHECK_PENDING_WINDOWS, query)
                .writeLong(fromEndMillis)
                .writeLong(toEndMillis))
        .readBoolean();
  }

  @Override
  public Page readLatest(QueryHandle query) {
    return new Page(
        readResults(sendRequest(createRequest(Operation.READ_LATEST, query)), query), true);
  }

  @Override
  public Subscription openSubscription(QueryHandle query) {
    return SourceProtocol.readSubscription(
        sendRequest(createRequest(Operation.OPEN_SUBSCRIPTION, query)), query);
  }

  @Override
  public Subscription.Batch pollBatch(Subscription subscription) {
    QueryHandle query = subscription.query();
    ByteReader response =
        sendRequest(
            SourceProtocol.writeSubscription(
                createRequest(Operation.POLL_BATCH, query), subscription));
    return new Subscription.Batch(
        readResults(response, query), SourceProtocol.readSubscription(response, query));
  }

  @Override
  public IntFunction<byte[]> createRecordSource(ServedResult result) {
    return index -> {
      CacheKey key =
          new CacheKey(result.query().jobId(), result.version().fragmentOffsets().get(index));
      byte[] record = cache.records.findValue(key);
      if (record == null) {
        ByteWriter request = createRequest(Operation.READ_RECORD, result.query());
        record =
            sendRequest(SourceProtocol.writeResult(request, result).writeVarLong(index))
                .readBytes();
        cache.records.addValue(key, record);
      }
      return record;
    };
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private ByteReader sendRequest(ByteWriter request) {
    ByteReader response;
    try {
      SourceProtocol.writeFrame(channel, request);
      response = SourceProtocol.readFrame(channel);
    } catch (IOException e) {
      throw new ServingException(
          ErrorCode.UNAVAILABLE, "the gateway does not answer; connect again: " + e.getMessage());
    }
    if (!response.readBoolean()) {
      throw new ServingException(ErrorCode.valueOf(response.readString()), response.readString());
    }
    return response;
  }

  private static ByteWriter createRequest(Operation operation, QueryHandle query) {
    return createRequest(operation, query.jobId(), query.queryIndex());
  }

  private static ByteWriter createRequest(Operation operation, UUID jobId, int queryIndex) {
    return new ByteWriter()
        .writeByte(operation.ordinal())
        .writeUuid(jobId)
        .writeVarLong(queryIndex);
  }

  private static List<ServedResult> readResults(ByteReader response, QueryHandle query) {
    return response.readList(() -> SourceProtocol.readResult(response, query));
  }
}
