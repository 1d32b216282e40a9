package dev.ridethrough.runtime.http;

import io.helidon.http.HeaderNames;
import io.helidon.webserver.CloseConnectionException;
import io.helidon.webserver.http.Filter;
import io.helidon.webserver.http.FilterChain;
import io.helidon.webserver.http.RoutingRequest;
import io.helidon.webserver.http.RoutingResponse;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicReference;

/** Routes every read of a chunked request body through a {@link ChunkedInputStream}. */
public final class ChunkedBodyFilter implements Filter {
  @Override
  public void filter(FilterChain chain, RoutingRequest request, RoutingResponse response) {
    if (!request.headers().contains(HeaderNames.TRANSFER_ENCODING)) {
      chain.proceed();
      return;
    }
    AtomicReference<InputStream> openedBody = new AtomicReference<>();
    request.streamFilter(
        serverBody -> {
          // A client that still expects 100 Continue sends no body.
          InputStream body =
              request.continueSent()
                  ? new ChunkedInputStream(ReadBufferChain.getReader(request), serverBody)
                  : serverBody;
          openedBody.set(body);
          return body;
        });
    chain.proceed();
    InputStream body = openedBody.get();
    if (body != null) {
      discardRemainder(body);
    }
  }

  /** Helidon would discard the remainder of an opened body with its own decoder. */
  private static void discardRemainder(InputStream body) {
    try {
      body.transferTo(OutputStream.nullOutputStream());
    } catch (IOException | RuntimeException e) {
      throw new CloseConnectionException("the chunked body is truncated or malformed", e);
    }
  }
}
