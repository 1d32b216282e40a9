package dev.ridethrough.formats;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Optional;
import org.apache.arrow.flatbuf.Message;

/** One message of an Arrow IPC stream: its metadata, and a little-endian view of its body. */
record ArrowMessage(Message metadata, ByteBuffer body) {
  static final int CONTINUATION_MARKER = -1;

  /** Reads the message at the position of {@code stream}, or nothing at the end of the stream. */
  static Optional<ArrowMessage> readMessage(ByteBuffer stream) {
    if (!stream.hasRemaining()) {
      return Optional.empty();
    }
    int metadataLength = takeBytes(stream, Integer.BYTES).getInt();
    if (metadataLength == CONTINUATION_MARKER) {
      metadataLength = takeBytes(stream, Integer.BYTES).getInt();
    }
    if (metadataLength == 0) {
      if (stream.hasRemaining()) {
        throw new MalformedBatchException(
            "%d bytes follow the end of the Arrow stream; send one stream in each request"
                .formatted(stream.remaining()));
      }
      return Optional.empty();
    }
    Message metadata = Message.getRootAsMessage(takeBytes(stream, metadataLength));
    return Optional.of(new ArrowMessage(metadata, takeBytes(stream, metadata.bodyLength())));
  }

  private static ByteBuffer takeBytes(ByteBuffer stream, long byteCount) {
    if (byteCount < 0 || byteCount > stream.remaining()) {
      throw new MalformedBatchException(
          "the body is truncated or not an Arrow IPC stream: offset=%d needs %d bytes, and %d remain"
              .formatted(stream.position(), byteCount, stream.remaining()));
    }
    ByteBuffer bytes = stream.slice(stream.position(), (int) byteCount);
    stream.position(stream.position() + (int) byteCount);
    return bytes.order(ByteOrder.LITTLE_ENDIAN);
  }
}
