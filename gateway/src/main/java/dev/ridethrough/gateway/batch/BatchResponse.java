package dev.ridethrough.gateway.batch;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What the ledger keeps of the response to a batch. With the body, it determines the response.
 *
 * @param validity null if the batch's commit has no {@link ResponseClaim}
 * @param planVersion the version with which the first committed attempt was parsed
 * @param isUnconfirmed see {@link Admission}
 * @param isCounted whether the ledger has counted the batch's rejections
 */
public record BatchResponse(
    AcceptedRange range,
    @Nullable RowValidity validity,
    int planVersion,
    boolean isUnconfirmed,
    boolean isCounted) {
  public static BatchResponse readFrom(ByteReader reader) {
    return new BatchResponse(
        AcceptedRange.readFrom(reader),
        reader.readOptional(() -> RowValidity.readFrom(reader)),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    range.writeTo(writer);
    writer.writeOptional(validity, value -> value.writeTo(writer));
    writer.writeVarLong(planVersion).writeBoolean(isUnconfirmed).writeBoolean(isCounted);
  }

  public BatchResponse mergeAttempt(BatchResponse attempt) {
    return new BatchResponse(
        range.mergeAttempt(attempt.range),
        validity != null ? validity : attempt.validity,
        planVersion,
        isUnconfirmed,
        isCounted);
  }

  public BatchResponse markCounted() {
    return new BatchResponse(range, validity, planVersion, isUnconfirmed, true);
  }

  public boolean mayHaveInvalidRows() {
    return validity == null || validity.invalidRowsHash() != 0;
  }

  public boolean acceptsAllRows() {
    return !mayHaveInvalidRows() && range.equals(AcceptedRange.ALL);
  }
}
