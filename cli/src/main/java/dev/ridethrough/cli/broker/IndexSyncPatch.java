package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.MethodTransform;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import org.apache.kafka.storage.internals.log.OffsetPosition;

/**
 * Makes Kafka sync a segment's two indexes when it trims them, instead of after every append, which
 * removes four of an append's five sync calls. Records are still synced before they are
 * acknowledged. Kafka trims an index when its segment is rolled, recovered or closed, and rebuilds
 * the active segment's indexes after a crash. See {@code journal/index-sync.md}.
 */
final class IndexSyncPatch {
  static final String CLASS_NAME = "AbstractIndex";
  private static final ClassDesc INDEX_CLASS =
      ClassDesc.of(OffsetPosition.class.getPackageName(), CLASS_NAME);
  private static final String FLUSH_METHOD_NAME = "flush";
  private static final String TRIM_METHOD_NAME = "trimToValidSize";
  private static final String SYNC_METHOD_NAME = "syncIndex";

  private IndexSyncPatch() {}

  static ClassTransform createTransform(ClassModel original) throws NoSuchMethodException {
    MethodPatch.findMethod(original, TRIM_METHOD_NAME);
    MethodPatch.findMethod(original, FLUSH_METHOD_NAME);
    return IndexSyncPatch::transformElement;
  }

  private static void transformElement(ClassBuilder builder, ClassElement element) {
    switch (element) {
      case MethodModel method when method.methodName().equalsString(FLUSH_METHOD_NAME) -> {
        int flags = method.flags().flagsMask();
        builder.withMethod(
            SYNC_METHOD_NAME, ConstantDescs.MTD_void, flags, copy -> method.forEach(copy));
        builder.withMethodBody(
            FLUSH_METHOD_NAME, ConstantDescs.MTD_void, flags, CodeBuilder::return_);
      }
      case MethodModel method when method.methodName().equalsString(TRIM_METHOD_NAME) ->
          builder.transformMethod(
              method, MethodTransform.transformingCode(IndexSyncPatch::addSyncBeforeReturn));
      default -> builder.with(element);
    }
  }

  private static void addSyncBeforeReturn(CodeBuilder builder, CodeElement element) {
    if (element instanceof ReturnInstruction) {
      builder.aload(0).invokevirtual(INDEX_CLASS, SYNC_METHOD_NAME, ConstantDescs.MTD_void);
    }
    builder.with(element);
  }
}
