package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.entry.EndpointRole;

/** The stored form of a {@link LedgerState} from version 6 on: its tables in a fixed order. */
final class LedgerSnapshotCodec {
  private LedgerSnapshotCodec() {}

  static void writeState(ByteWriter writer, LedgerState state) {
    state.getTime().writeTo(writer);
    state.getPlanState().writeTo(writer);
    writer.writeBoolean(state.getPlanState().mayNeedRepair());
    state.getPlanState().getSupersededPlans().writeTo(writer);
    state.getWatermark().writeTo(writer);
    writer.writeVarLong(state.getClosingMillis()).writeBoolean(state.needsInputUpgrade());
    state.getClosedInput().writeTo(writer);
    state.getWriters().writeTo(writer);
    state.getManifests().writeTo(writer);
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.writeTo(writer);
    }
    state.getFirstCommits().writeTo(writer);

    state.getRejections().writeTo(writer);
    state.getListings().writeTo(writer);
    state.getLoads().writeTo(writer);
    state.getLoads().writeSummaries(writer);
    state.getSource().writeTo(writer);
    state.getTables().writeTo(writer);
    state.getTableTopics().writeTo(writer, state.getPlan());
    for (EndpointRole role : EndpointRole.values()) {
      writer.writeOptional(state.findEndpointError(role), writer::writeString);
    }
  }

  /** Fills {@code state}, which must be new. */
  static void readState(ByteReader reader, int version, LedgerState state) {
    state.getTime().readFrom(reader);
    state.getPlanState().readFrom(reader);
    state
        .getPlanState()
        .setMayNeedRepair(version == PlanRepair.LEDGER_VERSION || reader.readBoolean());
    state.handlePlanChange();
    state.getPlanState().getSupersededPlans().readFrom(reader);
    state.getWatermark().readFrom(reader);
    state.advanceClosingTime(reader.readVarLong());
    state.setNeedsInputUpgrade(reader.readBoolean());
    state.setClosedInput(ClosedInput.readFrom(reader, version));
    state.getWriters().readFrom(reader);
    state.getManifests().readFrom(reader);
    if (state.findLateInput() instanceof LateInputTable lateInput) {
      lateInput.readFrom(reader);
    }
    state.getFirstCommits().readFrom(reader);

    state.getRejections().readFrom(reader);
    state.getListings().readFrom(reader);
    state.getLoads().readFrom(reader);
    state.getLoads().readSummaries(reader);
    state.getSource().readFrom(reader);
    state.getTables().readFrom(reader, version);
    state.getTableTopics().readFrom(reader, version, state.getPlan());
    readEndpointErrors(reader, state);
  }

  static void readEndpointErrors(ByteReader reader, LedgerState state) {
    for (EndpointRole role : EndpointRole.values()) {
      state.setEndpointError(role, reader.readOptional(reader::readString));
    }
  }
}
