package dev.ridethrough.gateway.deduplication;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.entry.LoadSummary;
import java.util.List;

/**
 * The loads of a job whose records a further load could count again.
 *
 * @param registrationCount the condition for the next registration
 * @param finalMillis no record before this time is counted any more
 */
public record RegisteredLoads(
    long registrationCount, long finalMillis, List<LoadSummary> summaries) {
  private static final int FORMAT_VERSION = 1;

  public static RegisteredLoads decodeLoads(byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.checkVersion("registered loads", FORMAT_VERSION);
    return new RegisteredLoads(
        reader.readVarLong(),
        reader.readSignedVarLong(),
        reader.readList(() -> LoadSummary.readFrom(reader)));
  }

  public byte[] encodeLoads() {
    ByteWriter writer = new ByteWriter().writeByte(FORMAT_VERSION);
    writer.writeVarLong(registrationCount).writeSignedVarLong(finalMillis);
    writer.writeList(summaries, summary -> summary.writeTo(writer));
    return writer.toByteArray();
  }

  public List<String> listProducerIds() {
    return summaries.stream().map(LoadSummary::producerId).toList();
  }
}
