package dev.ridethrough.runtime.kafka;

import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientRequest;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.NetworkException;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Finds the first offset of a record batch, which Kafka's consumer does not expose. On brokers
 * without our patch, a trim inside a batch can stop a follower. See {@code
 * journal/stopped-replica.md}.
 */
final class BatchBoundaryFinder implements AutoCloseable {
  /** A broker returns at least one whole batch. */
  private static final int MAX_FETCH_BYTES = 1;

  private static final int SAMPLE_BYTES = 1 << 20;

  private final NetworkClient client;
  private final int timeoutMillis;

  BatchBoundaryFinder(KafkaClientSettings settings) {
    AdminClientConfig config = new AdminClientConfig(settings.createAdminProperties());
    timeoutMillis = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
    String clientId = "batch-boundary-finder";
    client =
        ClientUtils.createNetworkClient(
            config,
            config.getList(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG),
            clientId,
            new Metrics(),
            clientId,
            new LogContext(),
            new ApiVersions(),
            Time.SYSTEM,
            /* maxInFlightRequestsPerConnection= */ 1,
            timeoutMillis,
            /* metadata= */ null,
            new ManualMetadataUpdater(),
            new DefaultHostResolver(),
            /* throttleTimeSensor= */ null,
            /* clientTelemetrySender= */ null);
  }

  /** Blocks. Returns {@code offset} itself if it is the end offset, and 0 if no batch has it. */
  long findBatchStart(Admin admin, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    PartitionData response =
        fetchBatch(findLeader(admin, partition), partition, offset, MAX_FETCH_BYTES);
    Errors error = Errors.forCode(response.errorCode());
    if (error == Errors.OFFSET_OUT_OF_RANGE) {
      // Either the offset is trimmed already, or a deposed leader does not have its batch.
      return 0;
    }
    if (offset == response.highWatermark()) {
      return offset;
    }
    if (error != Errors.NONE) {
      throw new ExecutionException(error.exception());
    }
    Iterator<? extends RecordBatch> batches = FetchResponse.recordsOrFail(response).batchIterator();
    if (!batches.hasNext()) {
      throw new ExecutionException(Errors.OFFSET_NOT_AVAILABLE.exception());
    }
    RecordBatch batch = batches.next();
    // A corrupt base offset must not move the trim beyond the requested offset.
    return batch.baseOffset() <= offset && offset < batch.nextOffset() ? batch.baseOffset() : 0;
  }

  /**
   * Blocks. Returns the mean stored size of some records from {@code offset} on, or the largest
   * possible size if none is readable.
   */
  double measureRecordBytes(Admin admin, TopicPartition partition, long offset)
      throws ExecutionException, InterruptedException {
    PartitionData response =
        fetchBatch(findLeader(admin, partition), partition, offset, SAMPLE_BYTES);
    long byteCount = 0;
    long recordCount = 0;
    for (FetchedBatch batch :
        BatchScanner.scanBatches(
            ((MemoryRecords) FetchResponse.recordsOrFail(response)).buffer(), true)) {
      byteCount += batch.batch().sizeInBytes();
      recordCount += batch.getNextOffset() - batch.getBaseOffset();
    }
    return recordCount == 0 ? LogAppender.MAX_BATCH_BYTES : (double) byteCount / recordCount;
  }

  private static Node findLeader(Admin admin, TopicPartition partition)
      throws ExecutionException, InterruptedException {
    var topics = admin.describeTopics(List.of(partition.topic())).allTopicNames().get().values();
    Node leader = topics.iterator().next().partitions().get(partition.partition()).leader();
    if (leader == null || leader.isEmpty()) {
      throw new ExecutionException(Errors.LEADER_NOT_AVAILABLE.exception());
    }
    return leader;
  }

  private synchronized PartitionData fetchBatch(
      Node leader, TopicPartition partition, long offset, int maxBytes) throws ExecutionException {
    var position =
        new FetchRequest.PartitionData(
            Uuid.ZERO_UUID,
            offset,
            FetchRequest.INVALID_LOG_START_OFFSET,
            maxBytes,
            Optional.empty());
    var fetch =
        FetchRequest.Builder.forConsumer(
            FetchClient.MAX_FETCH_VERSION, 0, 0, Map.of(partition, position));
    try {
      if (!NetworkClientUtils.awaitReady(client, leader, Time.SYSTEM, timeoutMillis)) {
        throw new IOException("the connection to broker=%s is not ready".formatted(leader));
      }
      ClientRequest request =
          client.newClientRequest(leader.idString(), fetch, Time.SYSTEM.milliseconds(), true);
      var response =
          (FetchResponse)
              NetworkClientUtils.sendAndReceive(client, request, Time.SYSTEM).responseBody();
      return response.data().responses().stream()
          .flatMap(topic -> topic.partitions().stream())
          .findFirst()
          .orElseThrow(() -> new IOException("broker=%s throttled the fetch".formatted(leader)));
    } catch (IOException e) {
      throw new ExecutionException(new NetworkException(e));
    }
  }

  @Override
  public synchronized void close() {
    client.close();
  }
}
