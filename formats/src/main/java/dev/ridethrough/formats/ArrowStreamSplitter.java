package dev.ridethrough.formats;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.arrow.flatbuf.DictionaryBatch;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.MessageHeader;

/**
 * Divides an Arrow IPC stream of any length into complete streams, each with the schema, the
 * current dictionaries and some of the record batches. It checks only the framing: bytes that it
 * cannot frame end the last part, whose parser then names the error.
 */
public final class ArrowStreamSplitter {
  private static final int MAX_PART_BYTES = 512 << 20;

  private final InputStream input;
  private final int targetBytes;
  private final Map<Long, ByteArrayOutputStream> dictionaries = new LinkedHashMap<>();
  private byte[] schema = new byte[0];
  private boolean reachedEnd;

  /** A part ends with the message that takes its new bytes to {@code targetBytes}. */
  public ArrowStreamSplitter(InputStream input, int targetBytes) {
    this.input = input;
    this.targetBytes = targetBytes;
  }

  public boolean hasNextPart() {
    return !reachedEnd;
  }

  public byte[] readPart() throws IOException {
    ByteArrayOutputStream part = new ByteArrayOutputStream();
    part.writeBytes(schema);
    for (ByteArrayOutputStream dictionary : dictionaries.values()) {
      dictionary.writeTo(part);
    }
    int repeatedBytes = part.size();
    while (!reachedEnd && part.size() - repeatedBytes < targetBytes) {
      ByteArrayOutputStream message = new ByteArrayOutputStream();
      try {
        reachedEnd = !readMessage(message, MAX_PART_BYTES - part.size());
      } catch (IndexOutOfBoundsException | IllegalArgumentException | BufferUnderflowException _) {
        reachedEnd = true;
      }
      message.writeTo(part);
    }
    // Lets the parser report bytes after the end of the stream.
    part.writeBytes(input.readNBytes(reachedEnd ? Long.BYTES : 0));
    return part.toByteArray();
  }

  /** Copies one message to {@code target}, and returns false if the stream has none. */
  private boolean readMessage(ByteArrayOutputStream target, int maxBytes) throws IOException {
    int metadataLength = copyBytes(target, Integer.BYTES).getInt();
    if (metadataLength == ArrowMessage.CONTINUATION_MARKER) {
      metadataLength = copyBytes(target, Integer.BYTES).getInt();
    }
    if (metadataLength <= 0 || metadataLength > MAX_PART_BYTES) {
      return false;
    }
    Message metadata = Message.getRootAsMessage(copyBytes(target, metadataLength));
    if (metadata.bodyLength() > maxBytes - metadataLength) {
      throw new MalformedBatchException(
          "an Arrow record batch with its dictionaries exceeds %d bytes; write smaller batches"
              .formatted(MAX_PART_BYTES));
    }
    copyBytes(target, (int) metadata.bodyLength());
    DictionaryBatch batch = new DictionaryBatch();
    if (metadata.headerType() == MessageHeader.Schema) {
      schema = target.toByteArray();
    } else if (metadata.headerType() == MessageHeader.DictionaryBatch
        && metadata.header(batch) != null) {
      if (!batch.isDelta()) {
        dictionaries.remove(batch.id());
      }
      target.writeTo(dictionaries.computeIfAbsent(batch.id(), _ -> new ByteArrayOutputStream()));
    }
    return true;
  }

  private ByteBuffer copyBytes(ByteArrayOutputStream target, int byteCount) throws IOException {
    byte[] bytes = input.readNBytes(byteCount);
    target.writeBytes(bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
