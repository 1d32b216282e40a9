package dev.ridethrough.runtime.kafka;

import java.lang.reflect.Field;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Creates Kafka clients for one topic that close a connection at an oversized response. Kafka has
 * no setting for that, and allocates 352 MB for a TLS alert. {@link ProtocolProbe} covers only the
 * bootstrap server, and only at a client's creation.
 */
public final class BoundedClients {
  private static final int MAX_RESPONSE_BYTES = 16 << 20;

  private BoundedClients() {}

  public static Admin createAdmin(Map<String, Object> properties) {
    Admin admin = Admin.create(properties);
    limitResponseSize(admin, "client", "selector");
    return admin;
  }

  public static KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> properties) {
    KafkaProducer<byte[], byte[]> producer = new KafkaProducer<>(properties);
    limitResponseSize(producer, "sender", "client", "selector");
    return producer;
  }

  /** Applies to later connections. {@code fieldNames} is the path to the client's selector. */
  private static void limitResponseSize(Object client, String... fieldNames) {
    try {
      Object owner = client;
      for (String name : fieldNames) {
        owner = openField(owner, name).get(owner);
      }
      openField(owner, "maxReceiveSize").setInt(owner, MAX_RESPONSE_BYTES);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("this version of kafka-clients has other fields", e);
    }
  }

  private static Field openField(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
