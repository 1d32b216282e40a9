package dev.ridethrough.core.gateway.serving;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.WindowResult;
import java.util.List;

/** One version with its undecoded records. It is immutable, so any thread may decode it. */
public record ServedResult(QueryHandle query, ResultVersion version, List<byte[]> records) {
  public long getWindowStartMillis() {
    return version.windowEndMillis() - query.getQuery().window().sizeMillis();
  }

  public WindowResult decodeResult() {
    ResultPayloadCodec.Payload payload =
        records.isEmpty()
            ? new ResultPayloadCodec.Payload(null, List.of())
            : ResultPayloadCodec.decodePayload(joinFragments());
    return new WindowResult(
        query.queryIndex(),
        version.windowEndMillis(),
        version.closedAtMillis(),
        version.status(),
        payload.reason(),
        payload.groups());
  }

  private byte[] joinFragments() {
    ResultRecordCodec codec = new ResultRecordCodec(query.plan());
    ByteWriter writer = new ByteWriter(Math.toIntExact(version.byteCount()));
    for (byte[] record : records) {
      byte[] bytes = ((ResultRecord.Candidate) codec.decodeRecord(record)).payload().bytes();
      writer.writeRawBytes(bytes, 0, bytes.length);
    }
    return writer.toByteArray();
  }
}
