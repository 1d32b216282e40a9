package dev.ridethrough.runtime.http;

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
    return new FilterInputStream(request.content().inputStream()) {
      @Override
      public int read(byte[] target, int offset, int length) throws IOException {
        int byteCount = in.read(target, offset, length);
        chain.unlinkConsumedBuffers();
        return byteCount;
      }
    };
  }

  static DataReader getReader(ServerRequest request) {
    return ((ConnectionContext) readField(CONNECTION_FIELD, request)).dataReader();
  }

  /** Clears the link out of the remembered node, if the reader has moved past that node. */
  void unlinkConsumedBuffers() {
    if (!firstNode.equals(readField(HEAD_FIELD, reader))) {
      try {
        NEXT_FIELD.set(firstNode, null);
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot write " + NEXT_FIELD, e);
      }
    }
  }

  private static Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException e) {
      throw new IllegalStateException("cannot read " + field, e);
    }
  }

  private static Field findField(String className, String fieldName) {
    try {
      Field field = Class.forName(className).getDeclaredField(fieldName);
      field.setAccessible(true);
      return field;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "this version of Helidon has no field %s.%s".formatted(className, fieldName), e);
    }
  }
}
