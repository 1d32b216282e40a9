package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ExceptionCatch;

/**
 * Makes an {@code IOException} fail Kafka's crash recovery. Kafka treats one as a corrupt segment
 * and deletes that segment's records, even if the cause is a full disk. See {@code
 * journal/index-sync.md}.
 */
final class LogRecoveryPatch {
  static final String CLASS_NAME = "LogLoader";
  private static final String METHOD_NAME = "recoverLog";

  private LogRecoveryPatch() {}

  static byte[] transformClass(ClassModel original) throws NoSuchMethodException {
    long handlerCount =
        original.methods().stream()
            .filter(LogRecoveryPatch::isRecoveryMethod)
            .flatMap(method -> method.code().stream())
            .flatMap(CodeModel::elementStream)
            .filter(LogRecoveryPatch::isIoExceptionHandler)
            .count();
    if (handlerCount != 1) {
      throw new NoSuchMethodException(
          "Kafka's %s.%s has %d handlers of IOException, expected 1"
              .formatted(CLASS_NAME, METHOD_NAME, handlerCount));
    }
    CodeTransform handlerRemoval =
        (builder, element) -> {
          if (!isIoExceptionHandler(element)) {
            builder.with(element);
          }
        };
    return ClassFile.of()
        .transformClass(
            original,
            ClassTransform.transformingMethodBodies(
                LogRecoveryPatch::isRecoveryMethod, handlerRemoval));
  }

  private static boolean isRecoveryMethod(MethodModel method) {
    return method.methodName().equalsString(METHOD_NAME);
  }

  private static boolean isIoExceptionHandler(CodeElement element) {
    return element instanceof ExceptionCatch handler
        && handler
            .catchType()
            .filter(type -> type.name().equalsString("java/io/IOException"))
            .isPresent();
  }
}
