package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.gateway.batch.IngestReply;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** Encodes a reason and a message once for each run of rejections that share them. */
final class RejectionListSerializer extends ValueSerializer<RejectionListSerializer.RejectionList> {
  /** With {@code usesRanges}, consecutive records with one message share an entry with a count. */
  record RejectionList(IngestReply reply, boolean usesRanges) {}

  private static final SerializedString COUNT = new SerializedString("count");
  private static final SerializedString INDEX = new SerializedString("index");
  private static final SerializedString REASON = new SerializedString("reason");
  private static final SerializedString MESSAGE = new SerializedString("message");

  @Override
  public void serialize(RejectionList list, JsonGenerator generator, SerializationContext context) {
    List<Rejection> rejections = list.reply.rejections();
    generator.writeStartArray();
    int index = 0;
    while (index < rejections.size()) {
      Rejection first = rejections.get(index);
      SerializedString reason =
          new SerializedString(first.reason().name().toLowerCase(Locale.ROOT));
      SerializedString message = new SerializedString(first.message());
      do {
        generator.writeStartObject().writeName(INDEX).writeNumber(rejections.get(index).index());
        int recordCount = list.usesRanges ? measureRange(rejections, index) : 1;
        if (list.usesRanges) {
          generator.writeName(COUNT).writeNumber(recordCount);
        }
        generator.writeName(REASON).writeString(reason).writeName(MESSAGE);
        // An invalid row's message quotes input, in which SerializedString refuses a lone
        // surrogate.
        if (first.reason() == Rejection.Reason.INVALID) {
          generator.writeString(first.message());
        } else {
          generator.writeString(message);
        }
        if (list.reply.isUnconfirmed() && first.reason() == Rejection.Reason.LATE) {
          generator.writeBooleanProperty("unconfirmed", true);
        }
        generator.writeEndObject();
        index += recordCount;
      } while (index < rejections.size() && hasSameCause(rejections.get(index), first));
    }
    generator.writeEndArray();
  }

  private static int measureRange(List<Rejection> rejections, int startIndex) {
    Rejection first = rejections.get(startIndex);
    int endIndex = startIndex + 1;
    while (endIndex < rejections.size()
        && rejections.get(endIndex).index() - first.index() == endIndex - startIndex
        && hasSameCause(rejections.get(endIndex), first)) {
      endIndex++;
    }
    return endIndex - startIndex;
  }

  private static boolean hasSameCause(Rejection first, Rejection second) {
    return first.reason() == second.reason() && first.message().equals(second.message());
  }
}
