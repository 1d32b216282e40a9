package dev.ridethrough.cli.broker;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.invoke.MethodHandles;
import kafka.server.FailedPartitions;
import org.apache.kafka.common.utils.internals.AppInfoParser;
import org.apache.kafka.storage.internals.checkpoint.PartitionMetadata;
import org.apache.kafka.storage.internals.epoch.EpochPackageMember;
import org.apache.kafka.storage.internals.log.OffsetPosition;

/** Defines the patched classes of Kafka, before Kafka loads the originals. */
final class KafkaPatches {
  /**
   * Before changing this, repeat the reviews in {@code journal/index-sync.md}, {@code
   * journal/broker-disk-rollback.md} and {@code journal/stopped-replica.md}.
   */
  private static final String REVIEWED_KAFKA_VERSION = "4.4.0";

  /** The default resolver would load classes that have yet to be patched. */
  private static final ClassFile CLASS_FILE =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofResourceParsing(KafkaPatches.class.getClassLoader())));

  private static boolean isApplied;

  private interface Patch {
    ClassTransform createTransform(ClassModel original) throws NoSuchMethodException;
  }

  private KafkaPatches() {}

  /** Throws {@link LinkageError} if Kafka has already loaded one of the classes. */
  static synchronized void applyPatches() throws IOException, ReflectiveOperationException {
    if (isApplied) {
      return;
    }
    checkVersion(AppInfoParser.getVersion());
    defineClass(OffsetPosition.class, IndexSyncPatch.CLASS_NAME, IndexSyncPatch::createTransform);
    defineClass(OffsetPosition.class, "LogSegment", SegmentTruncationPatch::createTransform);
    defineClass(OffsetPosition.class, "LogLoader", LogRecoveryPatch::createTransform);
    defineClass(OffsetPosition.class, "LocalLog", SyncedRangePatch::createLocalLogTransform);
    defineClass(OffsetPosition.class, "UnifiedLog", SyncedRangePatch::createUnifiedLogTransform);
    defineClass(
        PartitionMetadata.class,
        "CheckpointFileWithFailureHandler",
        SyncedRangePatch::createCheckpointTransform);
    defineClass(
        EpochPackageMember.class,
        "LeaderEpochFileCache",
        SyncedRangePatch::createEpochCacheTransform);
    defineClass(
        FailedPartitions.class, "ReplicaFetcherThread", ReplicaFetcherPatch::createTransform);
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

  static ClassModel parseClass(Class<?> packageMember, String simpleName) throws IOException {
    try (InputStream input = packageMember.getResourceAsStream(simpleName + ".class")) {
      return CLASS_FILE.parse(input.readAllBytes());
    }
  }

  /** {@code packageMember} is an unpatched class in the package of {@code simpleName}. */
  private static void defineClass(Class<?> packageMember, String simpleName, Patch patch)
      throws IOException, ReflectiveOperationException {
    ClassModel original = parseClass(packageMember, simpleName);
    MethodHandles.privateLookupIn(packageMember, MethodHandles.lookup())
        .defineClass(CLASS_FILE.transformClass(original, patch.createTransform(original)));
  }
}
