package dev.ridethrough.runtime.http;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;

/** Decompresses all members of a gzip file. Any other byte than zero padding is an error. */
public class GzipMemberStream extends InputStream {
  private static final int BUFFER_BYTES = 1 << 16;

  private final InputStream source;
  private InputStream member = InputStream.nullInputStream();
  private int memberCount;

  public GzipMemberStream(InputStream source) {
    this.source = new BufferedInputStream(source, BUFFER_BYTES);
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = readNBytes(1);
    return bytes.length == 0 ? -1 : Byte.toUnsignedInt(bytes[0]);
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    try {
      int byteCount = member.read(target, offset, length);
      while (byteCount < 0 && skipPadding()) {
        memberCount++;
        // It leaves a source that supports marks positioned after the member.
        member = new GzipCompressorInputStream(source);
        byteCount = member.read(target, offset, length);
      }
      return byteCount;
    } catch (EOFException cause) {
      throw new IOException("gzip member %d is truncated".formatted(memberCount), cause);
    } catch (IOException cause) {
      throw new IOException(
          "gzip member %d cannot be read: %s".formatted(memberCount, cause.getMessage()), cause);
    }
  }

  @Override
  public void close() throws IOException {
    source.close();
  }

  /** Returns whether a byte other than zero remains. */
  private boolean skipPadding() throws IOException {
    int value;
    do {
      source.mark(1);
      value = source.read();
    } while (value == 0);
    source.reset();
    return value > 0;
  }
}
