package dev.ridethrough.runtime.sink;

import org.apache.kafka.clients.producer.ProducerRecord;
import dev.ridethrough.gateway.serving.SinkSubscription;
import java.util.function.Consumer;

/** Renders the versions of one session in one {@link dev.ridethrough.core.plan.SinkFormat}. */
interface MessageRenderer {
  /** Only a message of one row may exceed {@code maxValueBytes}. */
  void renderMessages(SinkSubscription.Write write, int maxValueBytes, Consumer<ProducerRecord<byte[], byte[]>> sender);
}
