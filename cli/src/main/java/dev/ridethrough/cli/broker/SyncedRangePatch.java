package dev.ridethrough.cli.broker;

import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;

/**
 * Makes Kafka report every change of a log to {@link SyncedRangeTracker}. See {@code
 * journal/broker-disk-rollback.md}.
 */
final class SyncedRangePatch {
  private SyncedRangePatch() {}

  static ClassTransform createLocalLogTransform(ClassModel original) throws NoSuchMethodException {
    return insertCall(original, "append", "recordAppend", 1)
        .andThen(insertCall(original, "markFlushed", "recordRecoveryPoint", 0))
        .andThen(insertCall(original, "truncateTo", "recordTruncation", 0))
        .andThen(insertCall(original, "truncateFullyAndStartAt", "recordFullTruncation", 0))
        .andThen(insertCall(original, "renameDir", "recordRename"))
        .andThen(insertCall(original, "removeAndDeleteSegments", "prepareSegmentDeletion"));
  }

  static ClassTransform createUnifiedLogTransform(ClassModel original)
      throws NoSuchMethodException {
    return insertCall(original, "updateLogStartOffset", "recordTrim", 0)
        .andThen(insertCall(original, "replaceSegments", "recordCompaction"));
  }

  static ClassTransform createCheckpointTransform(ClassModel original)
      throws NoSuchMethodException {
    return insertCall(original, "write", "prepareCheckpoint")
        .andThen(insertCall(original, "writeIfDirExists", "prepareCheckpoint"));
  }

  /**
   * Removes the write of the leader epochs after each trim, which would first have to sync the
   * start offset. Kafka trims the epochs again when it opens the log. The write after a truncation
   * becomes synchronous, since records of an earlier epoch may follow.
   */
  static ClassTransform createEpochCacheTransform(ClassModel original)
      throws NoSuchMethodException {
    // The scheduler stays on the stack instead of the call's result, which Kafka discards.
    return MethodPatch.findMethod(original, "truncateFromStartAsyncFlush")
        .replaceElement(
            "calls of scheduleOnce", SyncedRangePatch::isSchedulerCall, CodeBuilder::pop2)
        .andThen(
            MethodPatch.findMethod(original, "truncateFromEndAsyncFlush")
                .replaceElement(
                    "calls of scheduleOnce",
                    SyncedRangePatch::isSchedulerCall,
                    SyncedRangePatch::runTaskInline));
  }

  private static void runTaskInline(CodeBuilder code) {
    code.invokeinterface(ClassDesc.of(Runnable.class.getName()), "run", ConstantDescs.MTD_void)
        .pop();
  }

  private static boolean isSchedulerCall(CodeElement element) {
    return element instanceof InvokeInstruction call && call.name().equalsString("scheduleOnce");
  }

  private static ClassTransform insertCall(
      ClassModel original, String methodName, String hookName, int... parameterIndexes)
      throws NoSuchMethodException {
    return MethodPatch.findMethod(original, methodName)
        .insertCall(SyncedRangeTracker.class, hookName, parameterIndexes);
  }
}
