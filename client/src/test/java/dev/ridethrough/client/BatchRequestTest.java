package dev.ridethrough.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class BatchRequestTest {
  @Test
  void asksForRejectionRangesAndExpandsThem() throws Exception {
    String body =
        """
        {"accepted": 1, "rejected": [
          {"index": 0, "count": 2, "reason": "late", "message": "closed"},
          {"index": 3, "reason": "invalid", "message": "bad"}]}
        """;
    try (FakeGateway gateway =
        new FakeGateway((request, exchange) -> FakeGateway.sendText(exchange, 422, body))) {
      BatchReply reply = gateway.createClient().sendBatch("job", createBatch("p"));

      assertThat(gateway.requests.get(0).getHeader("Prefer")).isEqualTo("rejection-ranges");
      assertThat(reply.rejections())
          .containsExactly(
              new BatchReply.Rejection(0, "late", "closed"),
              new BatchReply.Rejection(1, "late", "closed"),
              new BatchReply.Rejection(3, "invalid", "bad"));
    }
  }

  @Test
  void refusesProducerIdThatIsNotAscii() throws Exception {
    try (FakeGateway gateway = new FakeGateway(FakeGateway::acceptRecords)) {
      assertThatThrownBy(() -> gateway.createClient().sendBatch("job", createBatch("süd")))
          .hasMessageContaining("not ASCII");
    }
  }

  @Test
  void sendsSecondBatchWithoutWatermarkOnlyAfterFirstIsCompleted() throws Exception {
    List<String> completedSequences = new CopyOnWriteArrayList<>();
    FakeGateway.Handler handler =
        (request, exchange) -> {
          String sequence = request.getHeader("Producer-Sequence");
          Thread.sleep("0".equals(sequence) ? 500 : 0);
          completedSequences.add(sequence);
          FakeGateway.acceptRecords(request, exchange);
        };
    try (FakeGateway gateway = new FakeGateway(handler);
        Producer producer =
            gateway
                .createClient()
                .createProducer(new ProducerOptions("job", rejection -> {}).setBatchBytes(1))) {
      producer.sendRecord(Map.of("id", 1));
      producer.sendRecord(Map.of("id", 2));
      producer.flushRecords();

      assertThat(completedSequences).startsWith("0").contains("1");
    }
  }

  private static EncodedBatch createBatch(String producerId) {
    return new EncodedBatch(producerId, 0, null, "text/csv", new byte[1]);
  }
}
