package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.List;
import kafka.server.AbstractFetcherThread;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a lagging follower discard its log if the leader has trimmed all of its offsets. Kafka does
 * that only if the fetch offset is below the leader's start offset. If the two are equal and a
 * record batch of the leader spans that offset, the follower stops fetching until the next leader
 * change. See {@code journal/stopped-replica.md}.
 */
public final class ReplicaFetcherPatch {
  static final String CLASS_NAME = "ReplicaFetcherThread";
  private static final String METHOD_NAME = "processPartitionData";
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaFetcherPatch.class);
  private static final ClassDesc PARTITION_CLASS = ClassDesc.of(TopicPartition.class.getName());
  private static final ClassDesc RESPONSE_CLASS = ClassDesc.of(PartitionData.class.getName());
  private static final List<ClassDesc> PARAMETER_TYPES =
      List.of(PARTITION_CLASS, ConstantDescs.CD_long, ConstantDescs.CD_int, RESPONSE_CLASS);

  private ReplicaFetcherPatch() {}

  /** Is called by the patched {@code fetcher} before it appends the records of {@code response}. */
  public static void discardTrimmedLog(
      AbstractFetcherThread fetcher,
      TopicPartition partition,
      long fetchOffset,
      PartitionData response) {
    // A follower that has reached the high watermark is electable, and keeps its producer state.
    if (fetchOffset == response.logStartOffset()
        && fetcher.logStartOffset(partition) < fetchOffset
        && fetcher.logEndOffset(partition) < response.highWatermark()) {
      LOGGER.info("Restarting partition={} at the leader's startOffset={}", partition, fetchOffset);
      fetcher.truncateFullyAndStartAt(partition, fetchOffset);
    }
  }

  static byte[] transformClass(ClassModel original) throws NoSuchMethodException {
    if (original.methods().stream().noneMatch(ReplicaFetcherPatch::isPatchedMethod)) {
      throw new NoSuchMethodException("Kafka's %s lacks %s".formatted(CLASS_NAME, METHOD_NAME));
    }
    return ClassFile.of()
        .transformClass(
            original,
            ClassTransform.transformingMethodBodies(
                ReplicaFetcherPatch::isPatchedMethod, new CallInsertion()));
  }

  private static boolean isPatchedMethod(MethodModel method) {
    return method.methodName().equalsString(METHOD_NAME)
        && method.methodTypeSymbol().parameterList().equals(PARAMETER_TYPES);
  }

  private static final class CallInsertion implements CodeTransform {
    @Override
    public void atStart(CodeBuilder builder) {
      builder
          .aload(builder.receiverSlot())
          .aload(builder.parameterSlot(0))
          .lload(builder.parameterSlot(1))
          .aload(builder.parameterSlot(3))
          .invokestatic(
              ClassDesc.of(ReplicaFetcherPatch.class.getName()),
              "discardTrimmedLog",
              MethodTypeDesc.of(
                  ConstantDescs.CD_void,
                  ClassDesc.of(AbstractFetcherThread.class.getName()),
                  PARTITION_CLASS,
                  ConstantDescs.CD_long,
                  RESPONSE_CLASS));
    }

    @Override
    public void accept(CodeBuilder builder, CodeElement element) {
      builder.with(element);
    }
  }
}
