package dev.ridethrough.gateway.ledger;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.entry.TableCommit;
import java.util.LinkedHashMap;
import java.util.OptionalLong;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The replies to the latest changes of a job's tables, which their retries get. */
public final class TableResponses {
  private static final int MAX_RESPONSE_COUNT = 16_384;
  private static final int MAX_PRODUCER_COUNT = 16_384;
  private static final long ENTRY_BYTES = 120;
  private static final long NO_SEQUENCE = -1;

  private record Response(long effectiveMillis, long producerHash, long sequence) {}

  private final SequencedMap<Long, Response> responsesByRequest = new LinkedHashMap<>();

  /** By hash of a producer's ID, the highest sequence whose response has been removed. */
  private final SequencedMap<Long, Long> removedSequences = new LinkedHashMap<>();

  /** Returns the effective time of a committed request, which is 0 for all times. */
  public OptionalLong findEffectiveMillis(long requestId) {
    Response response = responsesByRequest.get(requestId);
    return response == null ? OptionalLong.empty() : OptionalLong.of(response.effectiveMillis);
  }

  /** Returns whether a request without a response may have had one. It must not apply again. */
  public boolean mayBeRemoved(@Nullable ProducerHeaders producer) {
    return producer != null
        && producer.sequence() != null
        && producer.sequence()
            <= removedSequences.getOrDefault(hashProducer(producer), NO_SEQUENCE);
  }

  void addResponse(TableCommit commit, long effectiveMillis) {
    ProducerHeaders producer = commit.producer();
    responsesByRequest.put(
        commit.requestId(),
        producer == null || producer.sequence() == null
            ? new Response(effectiveMillis, 0, NO_SEQUENCE)
            : new Response(effectiveMillis, hashProducer(producer), producer.sequence()));
    if (responsesByRequest.size() > MAX_RESPONSE_COUNT) {
      Response oldest = responsesByRequest.pollFirstEntry().getValue();
      if (oldest.sequence != NO_SEQUENCE) {
        removedSequences.putLast(
            oldest.producerHash,
            Math.max(
                oldest.sequence, removedSequences.getOrDefault(oldest.producerHash, NO_SEQUENCE)));
      }
    }
    if (removedSequences.size() > MAX_PRODUCER_COUNT) {
      removedSequences.pollFirstEntry();
    }
  }

  long estimateHeapBytes() {
    return ENTRY_BYTES * (responsesByRequest.size() + removedSequences.size());
  }

  void readFrom(ByteReader reader) {
    for (int count = reader.readVarInt(); count > 0; count--) {
      responsesByRequest.put(
          reader.readLong(),
          new Response(reader.readVarLong(), reader.readLong(), reader.readSignedVarLong()));
    }
    for (int count = reader.readVarInt(); count > 0; count--) {
      removedSequences.put(reader.readLong(), reader.readVarLong());
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarLong(responsesByRequest.size());
    responsesByRequest.forEach(
        (requestId, response) ->
            writer
                .writeLong(requestId)
                .writeVarLong(response.effectiveMillis)
                .writeLong(response.producerHash)
                .writeSignedVarLong(response.sequence));
    writer.writeVarLong(removedSequences.size());
    removedSequences.forEach((hash, sequence) -> writer.writeLong(hash).writeVarLong(sequence));
  }

  private static long hashProducer(ProducerHeaders producer) {
    return Hashing.xxh3_64().hashCharsToLong(producer.id());
  }
}
