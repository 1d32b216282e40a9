package dev.ridethrough.verification.run;

import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.utils.Utils;

/** Appends encoded record batches to one broker. It does not retry, so nothing is repeated. */
final class ProduceConnection implements AutoCloseable {
  /** The last version that identifies a topic by its name. */
  private static final short VERSION = 12;

  private static final int TIMEOUT_MILLIS = 60_000;
  private static final RequestHeader HEADER = new RequestHeader(ApiKeys.PRODUCE, VERSION, "", 0);

  private final String topic;
  private final Socket socket;

  ProduceConnection(String address, String topic) throws IOException {
    this.topic = topic;
    socket = new Socket(Utils.getHost(address), Utils.getPort(address));
    socket.setSoTimeout(TIMEOUT_MILLIS);
    socket.setTcpNoDelay(true);
  }

  ByteBuffer encodeRequest(int partition, MemoryRecords records) {
    ProduceRequestData data =
        new ProduceRequestData().setAcks((short) -1).setTimeoutMs(TIMEOUT_MILLIS);
    data.topicData()
        .add(
            new TopicProduceData()
                .setName(topic)
                .setPartitionData(
                    List.of(new PartitionProduceData().setIndex(partition).setRecords(records))));
    ByteBuffer request = new ProduceRequest(data, VERSION).serializeWithHeader(HEADER);
    return ByteBuffer.allocate(Integer.BYTES + request.remaining())
        .putInt(request.remaining())
        .put(request);
  }

  /** Returns once the broker has acknowledged all requests. */
  void sendRequests(List<ByteBuffer> requests) throws IOException {
    for (ByteBuffer request : requests) {
      socket.getOutputStream().write(request.array());
    }
    DataInputStream input = new DataInputStream(socket.getInputStream());
    for (int index = 0; index < requests.size(); index++) {
      ByteBuffer bytes = ByteBuffer.wrap(input.readNBytes(input.readInt()));
      AbstractResponse response = AbstractResponse.parseResponse(bytes, HEADER);
      if (!response.errorCounts().keySet().equals(Set.of(Errors.NONE))) {
        throw new IOException("topic=%s refused a batch: %s".formatted(topic, response));
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
