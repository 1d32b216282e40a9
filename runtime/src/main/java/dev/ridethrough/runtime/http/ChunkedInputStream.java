package dev.ridethrough.runtime.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.helidon.common.buffers.DataReader;
import io.helidon.http.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;

/**
 * Decodes a chunked body as its bytes arrive. Helidon's own decoder buffers each chunk and each
 * size line whole, before a handler can reserve memory or check a limit.
 */
final class ChunkedInputStream extends InputStream {
  private static final int MAX_SIZE_LINE_BYTES = 64;
  private static final Pattern SIZE_LINE = Pattern.compile("0*\\p{XDigit}{1,15}");
  private static final String LINE_END = "\r\n";

  private final DataReader reader;
  private final InputStream serverBody;
  private long unreadChunkBytes;
  private boolean hasReadChunk;
  private boolean isAtEnd;

  /** {@code serverBody} reads only the last, empty chunk, so that Helidon sees the body end. */
  ChunkedInputStream(DataReader reader, InputStream serverBody) {
    this.reader = reader;
    this.serverBody = serverBody;
  }

  @Override
  public int read() throws IOException {
    byte[] target = new byte[1];
    return read(target, 0, 1) < 0 ? -1 : target[0] & 0xFF;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    if (unreadChunkBytes == 0 && !isAtEnd) {
      startChunk();
    }
    if (isAtEnd) {
      return serverBody.read();
    }
    reader.ensureAvailable();
    int byteCount = (int) Math.min(unreadChunkBytes, Math.min(length, reader.available()));
    unreadChunkBytes -= byteCount;
    return reader.readBuffer(byteCount).read(target, offset, byteCount);
  }

  /** Consumes no malformed text, so that every later read fails too. */
  private void startChunk() {
    if (hasReadChunk) {
      checkFraming(startsWith(LINE_END));
      reader.skip(LINE_END.length());
      hasReadChunk = false;
    }
    String sizeLine = peekSizeLine();
    checkFraming(sizeLine.length() < MAX_SIZE_LINE_BYTES && SIZE_LINE.matcher(sizeLine).matches());
    long chunkBytes = Long.parseLong(sizeLine, 16);
    if (chunkBytes == 0) {
      checkFraming(startsWith(sizeLine + LINE_END + LINE_END));
      isAtEnd = true;
    } else {
      reader.skip(sizeLine.length() + LINE_END.length());
      unreadChunkBytes = chunkBytes;
      hasReadChunk = true;
    }
  }

  private String peekSizeLine() {
    try {
      int lineBytes = reader.findNewLine(MAX_SIZE_LINE_BYTES);
      return reader.getBuffer(lineBytes).readString(lineBytes, US_ASCII);
    } catch (DataReader.IncorrectNewLineException _) {
      return "";
    }
  }

  private boolean startsWith(String text) {
    return reader.startsWith(text.getBytes(US_ASCII));
  }

  private static void checkFraming(boolean isValid) {
    if (!isValid) {
      throw new ProblemException(
          Status.BAD_REQUEST_400,
          "the chunked body is malformed: each chunk needs a hexadecimal size and CRLF line ends,"
              + " and extensions and trailers are not supported");
    }
  }
}
