package dev.ridethrough.core.time;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneOffsetTransitionRule.TimeDefinition;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/**
 * A time zone's rules as the planning gateway knew them. The plan stores them, so that no result
 * depends on the time-zone database of the node that computes it.
 */
public record ZoneSnapshot(String id, ZoneRules rules) {
  /** Copies the rules of {@code zone} from this JDK, without the standard offsets. */
  public static ZoneSnapshot captureZone(ZoneId zone) {
    return decodeText(new ZoneSnapshot(zone.getId(), zone.getRules()).encodeText());
  }

  /** Reads the output of {@link #encodeText}. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public static ZoneSnapshot decodeText(String text) {
    int separatorIndex = text.indexOf(' ');
    ByteReader reader =
        new ByteReader(Base64.getDecoder().decode(text.substring(separatorIndex + 1)));
    ZoneOffset firstOffset = readOffset(reader);
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    ZoneOffset offset = firstOffset;
    for (int count = reader.readVarInt(); count > 0; count--) {
      LocalDateTime time = LocalDateTime.ofEpochSecond(reader.readSignedVarLong(), 0, offset);
      transitions.add(ZoneOffsetTransition.of(time, offset, readOffset(reader)));
      offset = transitions.getLast().getOffsetAfter();
    }
    List<ZoneOffsetTransitionRule> annualRules = reader.readList(() -> readRule(reader));
    return new ZoneSnapshot(
        text.substring(0, separatorIndex),
        ZoneRules.of(firstOffset, firstOffset, List.of(), transitions, annualRules));
  }

  /** Returns the ID, a space, and the transitions and annual rules in Base64. */
  @JsonValue
  public String encodeText() {
    ByteWriter writer = new ByteWriter();
    writeOffset(writer, rules.getOffset(LocalDateTime.MIN));
    writer.writeList(
        rules.getTransitions(),
        transition -> {
          writer.writeSignedVarLong(transition.toEpochSecond());
          writeOffset(writer, transition.getOffsetAfter());
        });
    writer.writeList(rules.getTransitionRules(), rule -> writeRule(writer, rule));
    return id + " " + Base64.getEncoder().encodeToString(writer.toByteArray());
  }

  /** Returns the local time minus UTC at {@code timeMillis}. */
  public long getOffsetMillis(long timeMillis) {
    return rules.getOffset(Instant.ofEpochMilli(timeMillis)).getTotalSeconds() * 1000L;
  }

  @Override
  public String toString() {
    return id;
  }

  private static void writeRule(ByteWriter writer, ZoneOffsetTransitionRule rule) {
    writer.writeByte(rule.getMonth().getValue());
    writer.writeSignedVarLong(rule.getDayOfMonthIndicator());
    writer.writeOptional(rule.getDayOfWeek(), day -> writer.writeByte(day.getValue()));
    writer.writeVarLong(rule.getLocalTime().toSecondOfDay());
    writer.writeBoolean(rule.isMidnightEndOfDay());
    writer.writeString(rule.getTimeDefinition().name());
    writeOffset(writer, rule.getStandardOffset());
    writeOffset(writer, rule.getOffsetBefore());
    writeOffset(writer, rule.getOffsetAfter());
  }

  private static ZoneOffsetTransitionRule readRule(ByteReader reader) {
    return ZoneOffsetTransitionRule.of(
        Month.of(reader.readByte()),
        (int) reader.readSignedVarLong(),
        reader.readOptional(() -> DayOfWeek.of(reader.readByte())),
        LocalTime.ofSecondOfDay(reader.readVarLong()),
        reader.readBoolean(),
        TimeDefinition.valueOf(reader.readString()),
        readOffset(reader),
        readOffset(reader),
        readOffset(reader));
  }

  private static void writeOffset(ByteWriter writer, ZoneOffset offset) {
    writer.writeSignedVarLong(offset.getTotalSeconds());
  }

  private static ZoneOffset readOffset(ByteReader reader) {
    return ZoneOffset.ofTotalSeconds((int) reader.readSignedVarLong());
  }
}
