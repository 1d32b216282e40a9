package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.gateway.batch.IngestReply;
import dev.ridethrough.gateway.batch.RejectionRuns.Run;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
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
  private static final List<SerializedString> REASONS =
      Stream.of(Rejection.Reason.values())
          .map(reason -> new SerializedString(reason.name().toLowerCase(Locale.ROOT)))
          .toList();

  @Override
  public void serialize(RejectionList list, JsonGenerator generator, SerializationContext context) {
    generator.writeStartArray();
    for (Run run : list.reply.listRuns()) {
      SerializedString reason = REASONS.get(run.reason().ordinal());
      SerializedString message = new SerializedString(run.message());
      int recordCount = list.usesRanges ? run.toRow() - run.fromRow() : 1;
      for (int row = run.fromRow(); row < run.toRow(); row += recordCount) {
        generator.writeStartObject().writeName(INDEX).writeNumber(row);
        if (list.usesRanges) {
          generator.writeName(COUNT).writeNumber(recordCount);
        }
        generator.writeName(REASON).writeString(reason).writeName(MESSAGE);
        // An invalid row's message quotes input, in which SerializedString refuses a lone
        // surrogate.
        if (run.reason() == Rejection.Reason.INVALID) {
          generator.writeString(run.message());
        } else {
          generator.writeString(message);
        }
        if (list.reply.isUnconfirmed() && run.reason() == Rejection.Reason.LATE) {
          generator.writeBooleanProperty("unconfirmed", true);
        }
        generator.writeEndObject();
      }
    }
    generator.writeEndArray();
  }
}
