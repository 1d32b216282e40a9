package dev.ridethrough.worker.execution;

import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.worker.memory.BuildMemory;
import java.util.BitSet;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reserves, while a result is built, what no estimate can bound beforehand: the rows that a join
 * adds, and the rows and texts that are served. Outside {@link #runBuild} nothing is limited.
 */
public final class BuildBudget {
  /** A string takes up to two bytes for each of UTF-8. */
  public static final long STRING_FACTOR = 2;

  /** The payload's buffer has up to twice its length, and is then copied. */
  public static final long PAYLOAD_FACTOR = 3;

  /** The build needs more memory than is free. */
  public static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private LimitExceededException() {
      super(null, null, false, false);
    }
  }

  private static final ScopedValue<BuildBudget> CURRENT = ScopedValue.newInstance();
  private static final long MIN_GROWTH_BYTES = 16 << 10;

  private final BuildMemory memory;
  private final long joinRowBytes;
  private final long outputRowBytes;
  private long remainingBytes;

  /**
   * @param prepaidBytes the part of the build's estimate that covers served rows and texts
   * @param joinRowBytes the working memory of a join's row beyond its estimate
   */
  public BuildBudget(
      BuildMemory memory, long prepaidBytes, long joinRowBytes, long outputRowBytes) {
    this.memory = memory;
    remainingBytes = prepaidBytes;
    this.joinRowBytes = joinRowBytes;
    this.outputRowBytes = outputRowBytes;
  }

  /** Throws {@link LimitExceededException}, or CancellationException if the job has stopped. */
  public <T extends @Nullable Object> T runBuild(Supplier<T> builder) {
    return ScopedValue.where(CURRENT, this).call(builder::get);
  }

  /** Returns a view of {@code reader} that charges each text, which an operator may retain. */
  public TableReader meterLookups(TableReader reader) {
    return (lookup, key, timeMillis) -> {
      Object value = reader.readValue(lookup, key, timeMillis);
      if (value instanceof String text) {
        chargeBytes(STRING_FACTOR * text.length());
      }
      return value;
    };
  }

  /**
   * Must precede each boxed value. Many small objects would otherwise fill the heap to its last
   * byte, and the OutOfMemoryError could then occur on any thread.
   */
  public static void checkCancellation() {
    if (CURRENT.isBound() && CURRENT.get().memory.isCancelled()) {
      throw new CancellationException("the job of this result build has stopped");
    }
  }

  static void chargeJoinRows(long rowCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().chargeBytes(rowCount * CURRENT.get().joinRowBytes);
    }
  }

  static void chargeOutputRows(long rowCount) {
    if (CURRENT.isBound()) {
      CURRENT.get().chargeBytes(rowCount * CURRENT.get().outputRowBytes);
    }
  }

  /** Returns a view of a served column of texts, which charges each row at its first read. */
  static IntervalColumn meterOutputTexts(IntervalColumn texts) {
    if (!CURRENT.isBound()) {
      return texts;
    }
    BuildBudget budget = CURRENT.get();
    BitSet chargedRows = new BitSet();
    return row -> {
      Object value = texts.getValue(row);
      if (value instanceof String text && !chargedRows.get(row)) {
        chargedRows.set(row);
        budget.chargeBytes(estimateOutputBytes(text));
      }
      return value;
    };
  }

  private void chargeBytes(long byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes < 0) {
      long growthBytes = Math.max(MIN_GROWTH_BYTES, -remainingBytes);
      if (!memory.tryGrow(growthBytes)) {
        throw new LimitExceededException();
      }
      remainingBytes += growthBytes;
    }
  }

  /** An ASCII string takes one byte for each character. */
  private static long estimateOutputBytes(String text) {
    long utf8Bytes = countUtf8Bytes(text);
    return (utf8Bytes == text.length() ? 1 : STRING_FACTOR) * text.length()
        + PAYLOAD_FACTOR * utf8Bytes;
  }

  private static long countUtf8Bytes(String text) {
    long byteCount = text.length();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character >= 0x80) {
        byteCount += character < 0x800 || Character.isSurrogate(character) ? 1 : 2;
      }
    }
    return byteCount;
  }
}
