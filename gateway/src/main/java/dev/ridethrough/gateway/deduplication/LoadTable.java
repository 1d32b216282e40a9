package dev.ridethrough.gateway.deduplication;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The latest loads of {@code ridethrough ingest}, kept beyond their producers' deletion. The
 * command compares them with its progress files, which can be missing, or ahead of a restored job.
 */
public final class LoadTable {
  static final int MAX_LOAD_COUNT = 16_384;

  private final LedgerTime time;
  private final SequencedMap<Long, StoredLoad> loadsByIdHash = new LinkedHashMap<>();
  private long forgottenUntilMillis;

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

  private static long hashId(String producerId) {
    return Hashing.xxh3_64().hashCharsToLong(producerId);
  }
}
