package dev.ridethrough.core.time;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.List;

/**
 * Orders the late rows of a job. A revision counts the rows before its position.
 *
 * @param timeMillis a time in the pane in which the rows arrived
 * @param step 0 until positions reach that pane's last millisecond, in which it counts from 1
 */
public record LatePosition(long timeMillis, int step) implements Comparable<LatePosition> {
  public static final LatePosition ZERO = fromTime(0);
  public static final LatePosition MAX = fromTime(Long.MAX_VALUE);

  /** Set in a stored time that a step follows. */
  private static final long STEP_FLAG = 1L << 61;

  public static LatePosition fromTime(long timeMillis) {
    return new LatePosition(timeMillis, 0);
  }

  public static LatePosition readFrom(ByteReader reader) {
    long value = reader.readVarLong();
    return (value & STEP_FLAG) == 0
        ? fromTime(value)
        : new LatePosition(value ^ STEP_FLAG, reader.readVarInt());
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static LatePosition fromJson(Object value) {
    return value instanceof List<?> pair
        ? new LatePosition(((Number) pair.getFirst()).longValue(), (Integer) pair.getLast())
        : fromTime(((Number) value).longValue());
  }

  @JsonValue
  Object toJson() {
    return step == 0 ? timeMillis : List.of(timeMillis, step);
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return step == 0
        ? writer.writeVarLong(timeMillis)
        : writer.writeVarLong(timeMillis | STEP_FLAG).writeVarLong(step);
  }

  /** Returns a later position such that no rows have one between the two. */
  public LatePosition getSuccessor() {
    return step == 0 ? fromTime(timeMillis + 1) : new LatePosition(timeMillis, step + 1);
  }

  /** Returns the end of the times of all earlier positions. */
  public long getEndMillis() {
    return step == 0 ? timeMillis : timeMillis + 1;
  }

  public boolean isBefore(LatePosition other) {
    return compareTo(other) < 0;
  }

  public LatePosition selectEarlier(LatePosition other) {
    return isBefore(other) ? this : other;
  }

  public LatePosition selectLater(LatePosition other) {
    return isBefore(other) ? other : this;
  }

  @Override
  public int compareTo(LatePosition other) {
    int order = Long.compare(timeMillis, other.timeMillis);
    return order == 0 ? Integer.compare(step, other.step) : order;
  }
}
