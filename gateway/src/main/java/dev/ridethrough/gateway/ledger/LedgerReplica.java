package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.gateway.entry.AppliedEntry;
import dev.ridethrough.gateway.entry.CommandOutcome;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.watermark.WatermarkPolicy;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A job's {@link LedgerState} and {@link WatermarkPolicy} after a prefix of its ledger. No I/O. */
public final class LedgerReplica {
  private final JobPlan submittedPlan;
  private LedgerState state;
  private WatermarkPolicy policy;

  /** Not null while the prefix ends with an entry or snapshot of a legacy version. */
  private @Nullable LegacyConverter converter;

  private List<AppliedEntry.AppliedCommand> lastCommands = List.of();

  /**
   * The same legacy prefix as a gateway of version 6 converted it. If an entry of that version
   * follows, it was written for that state; see {@link PlanRepair}.
   */
  private @Nullable LedgerReplica splitReplica;

  /** Creates the replica of an empty ledger. */
  public LedgerReplica(JobPlan submittedPlan) {
    this.submittedPlan = submittedPlan;
    state = new LedgerState(submittedPlan);
    policy =
        new WatermarkPolicy(
            state::getPlan, state.getTime(), state.getWatermark(), state.getSource());
  }

  public static LedgerReplica decodeSnapshot(JobPlan submittedPlan, byte[] bytes) {
    ByteReader reader = new ByteReader(bytes);
    int version = LedgerCodec.readVersion(reader, "ledger snapshot");
    LedgerReplica replica = new LedgerReplica(submittedPlan);
    if (LedgerCodec.isLegacyVersion(version)) {
      for (LegacyConverter each : replica.openConverters()) {
        each.readSnapshot(new ByteReader(bytes, 1, bytes.length - 1), version);
      }
    } else {
      LedgerSnapshotCodec.readState(reader, version, replica.state);
      replica.policy.readFrom(reader, version);
      replica.state.getResponses().readFrom(reader);
    }
    return replica;
  }

  public byte[] encodeSnapshot() {
    return captureSnapshot().get();
  }

  /**
   * Returns an encoder of the current state, which any thread may run. Requires that the prefix
   * does not end in a legacy version.
   */
  Supplier<byte[]> captureSnapshot() {
    if (converter != null) {
      throw new IllegalStateException(
          "a snapshot requires an entry of version=" + LedgerCodec.VERSION);
    }
    ByteWriter writer = new ByteWriter().writeByte(LedgerCodec.VERSION);
    LedgerSnapshotCodec.writeState(writer, state);
    policy.writeTo(writer);
    Consumer<ByteWriter> responseEncoder = state.getResponses().captureSnapshot();
    return () -> {
      responseEncoder.accept(writer);
      return writer.toByteArray();
    };
  }

  /** The object may change with the first entry after a legacy prefix. */
  public LedgerState getState() {
    return state;
  }

  /** Returns the policy, which is empty while the prefix ends in a legacy version. */
  public WatermarkPolicy getPolicy() {
    return policy;
  }

  /**
   * Returns false for a duplicate, and for an entry that follows one of a newer version, which its
   * writer cannot have read back.
   */
  public boolean applyEntry(LedgerRecord.Entry entry, long appendTimeMillis) {
    if (state.getWriters().isDuplicate(entry)) {
      return false;
    }
    if (LedgerCodec.isLegacyVersion(entry.version())) {
      return state.getWatermark().getEntryCount() == 0
          && openConverters().stream().allMatch(each -> each.applyEntry(entry, appendTimeMillis));
    }
    finishConversion(entry.version());
    AppliedEntry applied = new EntryApplier(state).applyEntry(entry, appendTimeMillis);
    lastCommands = applied.commands();
    policy.observeEntry(applied);
    if (entry.version() == PlanRepair.LEDGER_VERSION) {
      state.getPlanState().setMayNeedRepair(true);
    }
    return true;
  }

  /** Returns the outcome of a command of the latest entry that has no legacy version. */
  CommandOutcome getLastOutcome(int commandIndex) {
    return lastCommands.get(commandIndex).outcome();
  }

  private List<LegacyConverter> openConverters() {
    if (converter == null || splitReplica == null) {
      converter = new LegacyConverter(state, false);
      splitReplica = new LedgerReplica(submittedPlan);
      splitReplica.converter = new LegacyConverter(splitReplica.state, true);
    }
    return List.of(converter, Objects.requireNonNull(splitReplica.converter));
  }

  private void finishConversion(int nextVersion) {
    if (splitReplica != null && nextVersion == PlanRepair.LEDGER_VERSION) {
      state = splitReplica.state;
      policy = splitReplica.policy;
      converter = splitReplica.converter;
    }
    if (converter != null) {
      converter.finishConversion(policy);
    }
    converter = null;
    splitReplica = null;
  }
}
