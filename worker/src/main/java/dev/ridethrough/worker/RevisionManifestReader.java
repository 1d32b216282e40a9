package dev.ridethrough.worker;

import dev.ridethrough.core.block.RevisionManifest;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.node.Log;
import dev.ridethrough.core.node.NodeEnvironment;
import dev.ridethrough.worker.state.partition.PaneAssembler;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the newest {@link RevisionManifest} of a live scan to its assemblers, and reads other
 * replicas for the blocks that they lack. Gateways repeat the manifest while a revision waits.
 */
final class RevisionManifestReader {
  private final NodeEnvironment environment;
  private final LogPartition logPartition;
  private @Nullable RepairReader repair;

  RevisionManifestReader(NodeEnvironment environment, LogPartition logPartition) {
    this.environment = environment;
    this.logPartition = logPartition;
  }

  /**
   * Runs one step, or returns false. The assemblers must have every block that the filter passes.
   */
  boolean runStep(CommitFilter filter, List<PaneAssembler> assemblers) {
    RevisionManifest manifest = filter.findRevisionManifest();
    if (manifest == null
        || assemblers.stream().noneMatch(assembler -> assembler.needsRevisionManifest(manifest))) {
      close();
      return false;
    }
    for (PaneAssembler assembler : assemblers) {
      if (assembler.needsRevisionManifest(manifest) && assembler.applyRevisionManifest(manifest)) {
        return true;
      }
    }
    if (repair == null) {
      repair =
          new RepairReader(
              environment,
              logPartition,
              Log.ReadClass.REPLAY,
              new InputPosition(manifest.startOffset(), manifest.paneStartMillis()),
              manifest.position().getEndMillis(),
              record ->
                  record instanceof RevisionManifest read
                      && !read.position().isBefore(manifest.position()));
    }
    if (repair.isExhausted()) {
      close();
      filter.removeRevisionManifest();
      return false;
    }
    return repair.readRecord(filter);
  }

  void close() {
    if (repair != null) {
      repair.close();
      repair = null;
    }
  }
}
