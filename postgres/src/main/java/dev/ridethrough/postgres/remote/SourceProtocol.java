package dev.ridethrough.postgres.remote;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.result.codec.ResultPayloadCodec;
import dev.ridethrough.gateway.serving.QueryHandle;
import dev.ridethrough.gateway.serving.ResultVersion;
import dev.ridethrough.gateway.serving.Revision;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.StreamPosition;
import dev.ridethrough.gateway.serving.Subscription;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.List;

/**
 * The calls of a {@code ResultSource} between a gateway and its query or engine process. All run
 * the same build, so there is no version. The first frame has the key of the session's source. A
 * response starts with whether the call has succeeded.
 */
final class SourceProtocol {
  static final int PLAN_FORMAT_VERSION = 1;

  /**
   * The first byte of a request. All but the first two are followed by a job ID and a query index.
   */
  enum Operation {
    CHECK_TOKEN,
    LIST_QUERIES,
    READ_PLAN,
    READ_PAGE,
    CHECK_PENDING_WINDOWS,
    READ_LATEST,
    OPEN_SUBSCRIPTION,
    POLL_BATCH,
    READ_RECORD
  }

  private SourceProtocol() {}

  static void writeFrame(SocketChannel channel, ByteWriter content) throws IOException {
    ByteBuffer[] buffers = {
      ByteBuffer.allocate(Integer.BYTES).putInt(0, content.getLength()),
      ByteBuffer.wrap(content.getBuffer(), 0, content.getLength())
    };
    while (buffers[1].hasRemaining()) {
      channel.write(buffers);
    }
  }

  static ByteReader readFrame(SocketChannel channel) throws IOException {
    return new ByteReader(readFully(channel, readFully(channel, Integer.BYTES).getInt(0)).array());
  }

  static ByteWriter writeResult(ByteWriter writer, ServedResult result) {
    ResultVersion version = result.version();
    return writer
        .writeLong(version.windowEndMillis())
        .writeLong(version.version())
        .writeByte(ResultPayloadCodec.encodeStatus(version.status()))
        .writeLong(version.closedAtMillis())
        .writeLong(version.publishedAtMillis())
        .writeList(version.fragmentOffsets(), writer::writeLong)
        .writeLong(version.byteCount())
        .writeLong(version.revision().round())
        .writeLong(version.revision().number())
        .writeBoolean(version.revision().isFinal())
        .writeLong(result.windowStartMillis());
  }

  static ServedResult readResult(ByteReader reader, QueryHandle query) {
    ResultVersion version =
        new ResultVersion(
            reader.readLong(),
            reader.readLong(),
            ResultPayloadCodec.readStatus(reader),
            reader.readLong(),
            reader.readLong(),
            reader.readList(reader::readLong),
            reader.readLong(),
            new Revision(reader.readLong(), reader.readLong(), reader.readBoolean()));
    return new ServedResult(query, version, List.of(), reader.readLong());
  }

  static ByteWriter writeSubscription(ByteWriter writer, Subscription subscription) {
    return writer
        .writeLong(subscription.minWindowEndMillis())
        .writeString(subscription.position().formatEventId());
  }

  static Subscription readSubscription(ByteReader reader, QueryHandle query) {
    return new Subscription(
        query, reader.readLong(), StreamPosition.parseEventId(reader.readString()));
  }

  private static ByteBuffer readFully(SocketChannel channel, int byteCount) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(byteCount);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer) < 0) {
        throw new EOFException("the other process has closed the connection");
      }
    }
    return buffer;
  }
}
