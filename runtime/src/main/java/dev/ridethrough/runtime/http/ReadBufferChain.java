package dev.ridethrough.runtime.http;

import static dev.ridethrough.runtime.http.HelidonFields.findField;
import static dev.ridethrough.runtime.http.HelidonFields.readField;
import static dev.ridethrough.runtime.http.HelidonFields.writeField;

import io.helidon.common.buffers.DataReader;
import io.helidon.webserver.ConnectionContext;
import io.helidon.webserver.http.ServerRequest;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;

/**
 * Unlinks the read buffers of a consumed request body from the earlier ones of its connection.
 *
 * <p>Helidon's {@link DataReader} keeps a linked list of buffers and never clears a link. Once the
 * collector has promoted one node, that dead node keeps every later body of the connection alive
 * through young collections. Helidon has no API for this. See {@code journal/pipeline-cpu.md}.
 */
public final class ReadBufferChain {
  private static final Field CONNECTION_FIELD =
      findField("io.helidon.webserver.http1.Http1ServerRequest", "ctx");
  private static final Field HEAD_FIELD = findField(DataReader.class.getName(), "head");
  private static final Field NEXT_FIELD = findField(HEAD_FIELD.getType().getName(), "next");

  private final DataReader reader;
  private final Object firstNode;

  /** Remembers the reader's current node. */
  ReadBufferChain(DataReader reader) {
    this.reader = reader;
    firstNode = readField(HEAD_FIELD, reader);
  }

  /** Opens the request's body. The read buffers become garbage as it is read. */
  public static InputStream openBody(ServerRequest request) {
    ReadBufferChain chain = new ReadBufferChain(getReader(request));
    return new FilterInputStream(
        DirectBodyStream.openBody(request, getConnection(request).serverSocket())) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = in.read(target, offset, length);
        chain.unlinkConsumedBuffers();
        return byteCount;
      }
    };
  }

  static DataReader getReader(ServerRequest request) {
    return getConnection(request).dataReader();
  }

  static ConnectionContext getConnection(ServerRequest request) {
    return (ConnectionContext) readField(CONNECTION_FIELD, request);
  }

  /** Clears the link out of the remembered node, if the reader has moved past that node. */
  void unlinkConsumedBuffers() {
    if (!firstNode.equals(readField(HEAD_FIELD, reader))) {
      writeField(NEXT_FIELD, firstNode, null);
    }
  }
}
