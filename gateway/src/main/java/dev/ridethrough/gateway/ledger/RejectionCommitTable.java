package dev.ridethrough.gateway.ledger;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ListingLabel;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The part of the ledger's state that records which {@link ListingLabel}s are committed. The
 * messages of any other attempt are read again, and may then be accepted or listed again.
 */
public final class RejectionCommitTable {
  static final int MAX_SERIES_COUNT = 4_096;

  private record LastCommit(long sequence, long activeMillis) {}

  /** In the order of the commits. */
  private final SequencedMap<Long, LastCommit> commitsBySeriesId = new LinkedHashMap<>();

  /** Every commit of an evicted series precedes this active time. */
  private long retainedFromMillis;

  void readFrom(ByteReader reader) {
    retainedFromMillis = reader.readVarLong();
    for (int seriesCount = reader.readVarInt(); seriesCount > 0; seriesCount--) {
      commitsBySeriesId.put(
          reader.readLong(), new LastCommit(reader.readVarLong(), reader.readVarLong()));
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(retainedFromMillis).writeVarLong(commitsBySeriesId.size());
    commitsBySeriesId.forEach(
        (seriesId, commit) ->
            writer
                .writeLong(seriesId)
                .writeVarLong(commit.sequence)
                .writeVarLong(commit.activeMillis));
  }

  void addCommit(ListingLabel label, long activeMillis) {
    commitsBySeriesId.putLast(label.seriesId(), new LastCommit(label.sequence(), activeMillis));
    if (commitsBySeriesId.size() > MAX_SERIES_COUNT) {
      retainedFromMillis = commitsBySeriesId.pollFirstEntry().getValue().activeMillis + 1;
    }
  }

  public boolean containsCommit(ListingLabel label) {
    LastCommit commit = commitsBySeriesId.get(label.seriesId());
    return commit != null && label.sequence() <= commit.sequence;
  }

  /** Also true if the series of {@code label} may be evicted, so that no rejection is omitted. */
  public boolean mayBeCommitted(ListingLabel label) {
    return containsCommit(label) || label.activeMillis() < retainedFromMillis;
  }
}
