package dev.ridethrough.gateway.entry;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change of one table whose rows are durable.
 *
 * @param requestId equal for all attempts at a request with a sequence, and otherwise random
 * @param producer null unless the request has a sequence
 * @param offsetsByShard where its rows are, in the order in which they apply
 * @param topic the state of the table's Kafka topic after the change; null for a request
 */
public record TableCommit(
    long requestId,
    @Nullable ProducerHeaders producer,
    int tableIndex,
    List<List<Long>> offsetsByShard,
    @Nullable TableTopic topic) {
  static TableCommit readFrom(ByteReader reader) {
    return new TableCommit(
        reader.readLong(),
        reader.readOptional(() -> ProducerHeaders.readFrom(reader)),
        reader.readVarInt(),
        reader.readList(() -> reader.readList(reader::readVarLong)),
        reader.readOptional(() -> TableTopic.readFrom(reader)));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(requestId)
        .writeOptional(producer, headers -> headers.writeTo(writer))
        .writeVarLong(tableIndex)
        .writeList(offsetsByShard, offsets -> writer.writeList(offsets, writer::writeVarLong))
        .writeOptional(topic, state -> state.writeTo(writer));
  }
}
