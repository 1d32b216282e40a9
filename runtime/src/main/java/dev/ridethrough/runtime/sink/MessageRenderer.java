package dev.ridethrough.runtime.sink;

import dev.ridethrough.gateway.serving.SinkSubscription;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Renders the versions of one session in one {@link dev.ridethrough.core.plan.SinkFormat}. */
interface MessageRenderer {
  /** Only a message of one row may exceed {@code maxValueBytes}. */
  void renderMessages(
      SinkSubscription.Write write,
      int maxValueBytes,
      Consumer<ProducerRecord<byte[], byte[]>> sender);
}
