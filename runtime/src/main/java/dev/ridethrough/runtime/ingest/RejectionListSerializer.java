package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.block.Rejection;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;

/** Encodes a reason and a message once for each run of rejections that share them. */
final class RejectionListSerializer extends ValueSerializer<List<Rejection>> {
  private static final SerializedString INDEX = new SerializedString("index");
  private static final SerializedString REASON = new SerializedString("reason");
  private static final SerializedString MESSAGE = new SerializedString("message");

  @Override
  public void serialize(
      List<Rejection> rejections, JsonGenerator generator, SerializationContext context) {
    generator.writeStartArray();
    int index = 0;
    while (index < rejections.size()) {
      Rejection first = rejections.get(index);
      SerializedString reason =
          new SerializedString(first.reason().name().toLowerCase(Locale.ROOT));
      SerializedString message = new SerializedString(first.message());
      do {
        generator.writeStartObject().writeName(INDEX).writeNumber(rejections.get(index).index());
        generator.writeName(REASON).writeString(reason).writeName(MESSAGE);
        // An invalid row's message quotes input, in which SerializedString refuses a lone
        // surrogate.
        if (first.reason() == Rejection.Reason.INVALID) {
          generator.writeString(first.message());
        } else {
          generator.writeString(message);
        }
        generator.writeEndObject();
        index++;
      } while (index < rejections.size()
          && rejections.get(index).reason() == first.reason()
          && rejections.get(index).message().equals(first.message()));
    }
    generator.writeEndArray();
  }
}
