package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.ExceptionCatch;

/**
 * Makes an {@code IOException} fail Kafka's crash recovery. Kafka treats one as a corrupt segment
 * and deletes that segment's records, even if the cause is a full disk. See {@code
 * journal/index-sync.md}.
 */
final class LogRecoveryPatch {
  private LogRecoveryPatch() {}

  static ClassTransform createTransform(ClassModel original) throws NoSuchMethodException {
    return MethodPatch.findMethod(original, "recoverLog")
        .replaceElement("handlers of IOException", LogRecoveryPatch::isIoExceptionHandler, _ -> {});
  }

  private static boolean isIoExceptionHandler(CodeElement element) {
    return element instanceof ExceptionCatch handler
        && handler
            .catchType()
            .filter(type -> type.name().equalsString("java/io/IOException"))
            .isPresent();
  }
}
