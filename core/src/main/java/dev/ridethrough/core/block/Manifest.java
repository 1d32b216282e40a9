package dev.ridethrough.core.block;

import dev.ridethrough.core.node.Log;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Seals the panes from {@code startMillis} to the time of {@code seal} in one log partition. Each
 * pane consists of exactly the listed blocks that belong to it. The list is a function of the
 * ledger.
 *
 * @param blocks the committed blocks of every series that overlaps these panes
 * @param startOffset a hint: no listed block was appended before it
 * @param planVersion the version of the job's plan that a worker needs to apply it
 * @param tableVersion the same for the job's tables
 */
public record Manifest(
    long startMillis,
    Seal seal,
    BlockSet blocks,
    long startOffset,
    int planVersion,
    long tableVersion)
    implements InputRecord {
  public Manifest(long startMillis, Seal seal, BlockSet blocks, long startOffset) {
    this(startMillis, seal, blocks, startOffset, 0, 0);
  }

  public Manifest withVersions(int newPlanVersion, long newTableVersion) {
    return new Manifest(startMillis, seal, blocks, startOffset, newPlanVersion, newTableVersion);
  }

  public long getEndMillis() {
    return seal.timeMillis();
  }

  /**
   * Returns manifests of consecutive time ranges that each fit in a log record, or cannot be
   * divided by time.
   */
  public List<Manifest> splitBySize() {
    if (InputRecordCodec.encodeManifest(this).length <= Log.MAX_RECORD_BYTES) {
      return List.of(this);
    }
    long[] boundaries =
        blocks.sequencesBySeries().keySet().stream()
            .filter(series -> !series.isLate())
            .flatMapToLong(series -> LongStream.of(series.startMillis(), series.endMillis()))
            .filter(timeMillis -> timeMillis > startMillis && timeMillis < getEndMillis())
            .sorted()
            .toArray();
    if (boundaries.length == 0) {
      return List.of(this);
    }
    long medianMillis = boundaries[boundaries.length / 2];
    return Stream.of(
            selectPanes(startMillis, medianMillis), selectPanes(medianMillis, getEndMillis()))
        .flatMap(part -> part.splitBySize().stream())
        .toList();
  }

  private Manifest selectPanes(long fromMillis, long toMillis) {
    BlockSet selected =
        new BlockSet(
            new TreeMap<>(blocks.sequencesBySeries().tailMap(Series.createBoundary(fromMillis))));
    selected.sequencesBySeries().keySet().removeIf(series -> series.startMillis() >= toMillis);
    return new Manifest(
        fromMillis,
        new Seal(toMillis, seal.closedAtMillis()),
        selected,
        startOffset,
        planVersion,
        tableVersion);
  }
}
