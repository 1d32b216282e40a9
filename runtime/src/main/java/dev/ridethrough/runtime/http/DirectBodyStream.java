package dev.ridethrough.runtime.http;

import static dev.ridethrough.runtime.http.HelidonFields.findField;
import static dev.ridethrough.runtime.http.HelidonFields.readField;
import static dev.ridethrough.runtime.http.HelidonFields.writeField;

import io.helidon.common.buffers.DataReader;
import io.helidon.common.socket.HelidonSocket;
import io.helidon.common.socket.NioSocket;
import io.helidon.http.HeaderNames;
import io.helidon.webserver.http.ServerRequest;
import io.helidon.webserver.http1.Http1Connection;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/**
 * A request body that is read straight from the socket once Helidon's buffers are empty. Helidon
 * would read 8 KiB at a time, each into a new array, and has no setting for that. See {@code
 * journal/copies-of-a-reading.md}.
 */
final class DirectBodyStream extends FilterInputStream {
  /** The JDK copies through a direct buffer of this size, which should stay in the cache. */
  private static final int MAX_READ_BYTES = 128 << 10;

  private static final Field CHANNEL_FIELD = findField(NioSocket.class.getName(), "delegate");
  private static final Field CONNECTION_FIELD =
      findField("io.helidon.webserver.http1.Http1ServerRequestWithEntity", "connection");
  private static final Field READ_BYTES_FIELD =
      findField(Http1Connection.class.getName(), "currentEntitySizeRead");

  private final SocketChannel channel;
  private final Object connection;
  private final DataReader reader;
  private final long contentLength;
  private long position;

  private DirectBodyStream(ServerRequest request, HelidonSocket socket, long contentLength) {
    super(request.content().inputStream());
    this.contentLength = contentLength;
    channel = (SocketChannel) readField(CHANNEL_FIELD, socket);
    connection = readField(CONNECTION_FIELD, request);
    reader = ReadBufferChain.getReader(request);
  }

  /** Returns Helidon's own stream for a body that is encrypted, encoded or chunked. */
  static InputStream openBody(ServerRequest request, HelidonSocket socket) {
    long contentLength = request.headers().contentLength().orElse(0);
    boolean isPlain =
        contentLength > 0
            && socket instanceof NioSocket
            && !socket.isSecure()
            && !request.headers().contains(HeaderNames.CONTENT_ENCODING)
            && !request.headers().contains(HeaderNames.TRANSFER_ENCODING);
    return isPlain
        ? new DirectBodyStream(request, socket, contentLength)
        : request.content().inputStream();
  }

  @Override
  public int read() throws IOException {
    int value = in.read();
    position += value < 0 ? 0 : 1;
    return value;
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int directBytes = (int) Math.min(Math.min(length, MAX_READ_BYTES), contentLength - position);
    boolean isBuffered =
        position != (long) readField(READ_BYTES_FIELD, connection) || reader.available() > 0;
    if (isBuffered || directBytes == 0) {
      int byteCount = in.read(target, offset, length);
      position += Math.max(0, byteCount);
      return byteCount;
    }
    int byteCount = channel.read(ByteBuffer.wrap(target, offset, directBytes));
    if (byteCount < 0) {
      throw new DataReader.InsufficientDataAvailableException();
    }
    position += byteCount;
    // Helidon finds the next request of the connection by this count.
    writeField(READ_BYTES_FIELD, connection, position);
    return byteCount;
  }
}
