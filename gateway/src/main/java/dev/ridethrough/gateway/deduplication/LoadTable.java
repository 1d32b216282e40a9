package dev.ridethrough.gateway.deduplication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import dev.ridethrough.gateway.entry.LoadSummary;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.function.Function;

/**
 * The latest loads of {@code ridethrough ingest}, kept beyond their producers' deletion. The
 * command compares them with its progress files, which can be missing, or ahead of a restored job.
 *
 * <p>It also keeps the summary of each load until its records are final. Beyond its size limits, it
 * makes the oldest summaries less precise, but they still cover every record.
 */
public final class LoadTable {
  static final int MAX_LOAD_COUNT = 16_384;

  static final int MAX_HASH_COUNT = 1 << 18;

  private final LedgerTime time;
  private final SequencedMap<Long, StoredLoad> loadsByIdHash = new LinkedHashMap<>();
  private final List<LoadSummary> summaries = new ArrayList<>();
  private long forgottenUntilMillis;
  private long registrationCount;

  public LoadTable(LedgerTime time) {
    this.time = time;
  }

  public void readFrom(ByteReader reader) {
    forgottenUntilMillis = reader.readVarLong();
    for (int count = reader.readVarInt(); count > 0; count--) {
      loadsByIdHash.put(
          reader.readLong(),
          new StoredLoad(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarInt(),
              reader.readSignedVarLong()));
    }
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarLong(forgottenUntilMillis).writeVarLong(loadsByIdHash.size());
    loadsByIdHash.forEach(
        (idHash, load) -> {
          writer.writeLong(idHash).writeVarLong(load.nextSequence());
          writer.writeVarLong(load.laterSequenceBits()).writeVarLong(load.planVersion());
          writer.writeSignedVarLong(load.commitTimeMillis());
        });
  }

  public StoredLoad getLoad(String producerId) {
    return loadsByIdHash.getOrDefault(
        hashId(producerId), new StoredLoad(0, 0, 0, forgottenUntilMillis));
  }

  public boolean hasCommits() {
    return !loadsByIdHash.isEmpty();
  }

  public void addCommit(LedgerCommand.Commit commit) {
    ProducerHeaders producer = commit.producer();
    if (commit.batchId() == null
        || producer == null
        || producer.sequence() == null
        || !producer.id().startsWith(StoredLoad.PRODUCER_PREFIX)) {
      return;
    }
    long idHash = hashId(producer.id());
    StoredLoad load =
        loadsByIdHash.getOrDefault(idHash, new StoredLoad(0, 0, commit.planVersion(), 0));
    loadsByIdHash.putLast(
        idHash, load.addSequence(producer.sequence(), time.getAppendTimeMillis()));
    if (loadsByIdHash.size() > MAX_LOAD_COUNT) {
      forgottenUntilMillis =
          Math.max(
              forgottenUntilMillis, loadsByIdHash.pollFirstEntry().getValue().commitTimeMillis());
    }
  }

  public void readSummaries(ByteReader reader) {
    registrationCount = reader.readVarLong();
    summaries.addAll(reader.readList(() -> LoadSummary.readFrom(reader)));
  }

  public void writeSummaries(ByteWriter writer) {
    writer.writeVarLong(registrationCount).writeList(summaries, summary -> summary.writeTo(writer));
  }

  public RegisteredLoads getRegisteredLoads(long finalMillis) {
    return new RegisteredLoads(registrationCount, finalMillis, List.copyOf(summaries));
  }

  /** Has no effect if another load has been registered since the caller's comparison. */
  public void registerLoad(long expectedRegistrationCount, LoadSummary summary) {
    if (expectedRegistrationCount != registrationCount) {
      return;
    }
    registrationCount++;
    summaries.add(summary);
    if (summaries.size() > MAX_LOAD_COUNT) {
      addTimeSummary(
          Math.max(
              summaries.removeFirst().eventTimes().endMillis(),
              summaries.removeFirst().eventTimes().endMillis()));
    }
    removeExcessHashes(LoadSummary::keyHashes);
    removeExcessHashes(_ -> LongList.of());
  }

  /** Notes that loads without a summary may have sent any record before {@code endMillis}. */
  public void addUnknownLoads(long endMillis) {
    registrationCount++;
    addTimeSummary(endMillis);
  }

  private void addTimeSummary(long endMillis) {
    summaries.addFirst(
        new LoadSummary("", new TimeRange(0, endMillis), LongList.of(), LongList.of()));
  }

  public void removeFinalSummaries(long finalMillis) {
    summaries.removeIf(summary -> summary.eventTimes().endMillis() <= finalMillis);
  }

  private void removeExcessHashes(Function<LoadSummary, LongList> keptKeyHashes) {
    long excessCount =
        summaries.stream().mapToLong(LoadSummary::countHashes).sum() - MAX_HASH_COUNT;
    for (int index = 0; index < summaries.size() - 1 && excessCount > 0; index++) {
      LoadSummary summary = summaries.get(index);
      var reduced =
          new LoadSummary(
              summary.producerId(),
              summary.eventTimes(),
              keptKeyHashes.apply(summary),
              LongList.of());
      summaries.set(index, reduced);
      excessCount -= summary.countHashes() - reduced.countHashes();
    }
  }

  private static long hashId(String producerId) {
    return Hashing.xxh3_64().hashCharsToLong(producerId);
  }
}
