package dev.ridethrough.runtime.http;

import io.helidon.http.HttpPrologue;
import io.helidon.http.Method;
import io.helidon.webserver.http.Filter;
import io.helidon.webserver.http.FilterChain;
import io.helidon.webserver.http.RoutingRequest;
import io.helidon.webserver.http.RoutingResponse;
import io.helidon.webserver.http.ServerRequest;
import java.io.IOException;
import java.io.OutputStream;

/** Answers HEAD as GET without the body, which Helidon does not do by itself. */
public final class HeadFilter implements Filter {
  public static boolean isHeadRequest(ServerRequest request) {
    return request.context().get(HeadFilter.class).isPresent();
  }

  @Override
  public void filter(FilterChain chain, RoutingRequest request, RoutingResponse response) {
    HttpPrologue head = request.prologue();
    if (head.method().equals(Method.HEAD)) {
      request.context().register(this);
      request.prologue(
          HttpPrologue.create(
              head.rawProtocol(),
              head.protocol(),
              head.protocolVersion(),
              Method.GET,
              head.uriPath(),
              head.query(),
              head.fragment()));
      response.streamFilter(DiscardingStream::new);
    }
    chain.proceed();
  }

  /** Closing it sends the headers. */
  private static final class DiscardingStream extends OutputStream {
    private final OutputStream target;

    DiscardingStream(OutputStream target) {
      this.target = target;
    }

    @Override
    public void write(int value) {}

    @Override
    public void write(byte[] bytes, int offset, int length) {}

    @Override
    public void close() throws IOException {
      target.close();
    }
  }
}
