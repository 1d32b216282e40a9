package dev.ridethrough.migration;

import dev.ridethrough.core.follower.SnapshotAssembler;
import dev.ridethrough.core.follower.SnapshotAssembler.Snapshot;
import dev.ridethrough.core.follower.SnapshotFragment;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.migration.SourceLog.Range;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the snapshots in the control topic or a ledger. */
final class SnapshotScan {
  private SnapshotScan() {}

  /**
   * Passes each snapshot whose base lies in {@code range} to {@code consumer}, oldest first. Throws
   * {@link ConfigurationException} if a trimmed partition has none.
   */
  static void scanSnapshots(
      SourceLog source,
      Range range,
      Function<byte[], @Nullable SnapshotFragment> decoder,
      Consumer<Snapshot> consumer) {
    SnapshotAssembler assembler = new SnapshotAssembler(range.startOffset());
    AtomicBoolean hasSnapshot = new AtomicBoolean();
    source.readRecords(
        range,
        records -> {
          for (LogRecord record : records) {
            if (decoder.apply(record.value()) instanceof SnapshotFragment fragment
                && assembler.addFragment(fragment) instanceof Snapshot snapshot) {
              hasSnapshot.set(true);
              consumer.accept(snapshot);
            }
          }
        });
    if (range.startOffset() > 0 && !hasSnapshot.get()) {
      throw new ConfigurationException(
          "%s starts at offset=%d and has no snapshot, so Kafka has deleted records that are needed; restore them"
              .formatted(range.formatName(), range.startOffset()));
    }
  }
}
