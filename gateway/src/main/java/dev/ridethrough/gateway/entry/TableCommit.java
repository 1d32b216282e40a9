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
 * @param part null unless it is one of several commits of a load
 */
public record TableCommit(
    long requestId,
    @Nullable ProducerHeaders producer,
    int tableIndex,
    List<List<Long>> offsetsByShard,
    @Nullable TableTopic topic,
    @Nullable Part part) {
  /**
   * One commit of a load.
   *
   * @param index counts from 0, which starts the load anew
   * @param isAtomic whether the rows of all parts apply with the last one, as one change
   */
  public record Part(long loadId, long index, boolean isLast, boolean isAtomic) {}

  static TableCommit readFrom(ByteReader reader, int version) {
    return new TableCommit(
        reader.readLong(),
        reader.readOptional(() -> ProducerHeaders.readFrom(reader)),
        reader.readVarInt(),
        reader.readList(() -> reader.readList(reader::readVarLong)),
        reader.readOptional(() -> TableTopic.readFrom(reader, version)),
        version < TableTopic.FIRST_VERSION_WITH_STAGE
            ? null
            : reader.readOptional(
                () ->
                    new Part(
                        reader.readLong(),
                        reader.readVarLong(),
                        reader.readBoolean(),
                        reader.readBoolean())));
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeLong(requestId)
        .writeOptional(producer, headers -> headers.writeTo(writer))
        .writeVarLong(tableIndex)
        .writeList(offsetsByShard, offsets -> writer.writeList(offsets, writer::writeVarLong))
        .writeOptional(topic, state -> state.writeTo(writer))
        .writeOptional(
            part,
            each ->
                writer
                    .writeLong(each.loadId)
                    .writeVarLong(each.index)
                    .writeBoolean(each.isLast)
                    .writeBoolean(each.isAtomic));
  }
}
