package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.invoke.MethodHandles;
import kafka.server.FailedPartitions;
import org.apache.kafka.common.utils.internals.AppInfoParser;
import org.apache.kafka.storage.internals.log.OffsetPosition;

/** Defines the patched classes of Kafka, before Kafka loads the originals. */
final class KafkaPatches {
  /**
   * Before changing this, repeat the reviews in {@code journal/index-sync.md} and {@code
   * journal/stopped-replica.md}.
   */
  private static final String REVIEWED_KAFKA_VERSION = "4.4.0";

  private static boolean isApplied;

  private KafkaPatches() {}

  /** Throws {@link LinkageError} if Kafka has already loaded one of the classes. */
  static synchronized void applyPatches() throws IOException, ReflectiveOperationException {
    if (isApplied) {
      return;
    }
    checkVersion(AppInfoParser.getVersion());
    MethodHandles.Lookup lookup =
        MethodHandles.privateLookupIn(OffsetPosition.class, MethodHandles.lookup());
    lookup.defineClass(IndexSyncPatch.transformClass(parseClass(IndexSyncPatch.CLASS_NAME)));
    lookup.defineClass(LogRecoveryPatch.transformClass(parseClass(LogRecoveryPatch.CLASS_NAME)));
    ClassModel fetcherClass = parseClass(FailedPartitions.class, ReplicaFetcherPatch.CLASS_NAME);
    MethodHandles.privateLookupIn(FailedPartitions.class, MethodHandles.lookup())
        .defineClass(ReplicaFetcherPatch.transformClass(fetcherClass));
    isApplied = true;
  }

  /** The patches also depend on the callers of the patched methods, which no signature shows. */
  static void checkVersion(String kafkaVersion) {
    if (!kafkaVersion.equals(REVIEWED_KAFKA_VERSION)) {
      throw new IllegalStateException(
          "the class path has Kafka version=%s, but the broker's patches require version=%s"
              .formatted(kafkaVersion, REVIEWED_KAFKA_VERSION));
    }
  }

  static ClassModel parseClass(String simpleName) throws IOException {
    return parseClass(OffsetPosition.class, simpleName);
  }

  private static ClassModel parseClass(Class<?> packageMember, String simpleName)
      throws IOException {
    try (InputStream input = packageMember.getResourceAsStream(simpleName + ".class")) {
      return ClassFile.of().parse(input.readAllBytes());
    }
  }
}
