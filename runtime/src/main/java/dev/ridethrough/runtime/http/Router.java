package dev.ridethrough.runtime.http;

import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Passes a request to the first route that matches its method and its decoded path. */
public final class Router implements Handler {
  private record Route(HttpMethod method, Pattern path, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();

  /**
   * In {@code path}, {@code {name}} is a parameter of one segment, and {@code {+name}} one of all
   * remaining segments. A route for GET also answers HEAD.
   */
  public Router addRoute(HttpMethod method, String path, Handler handler) {
    String expression =
        path.replace(".", "\\.")
            .replaceAll("\\{(\\w+)}", "(?<$1>[^/]+)")
            .replaceAll("\\{\\+(\\w+)}", "(?<$1>.+)");
    routes.add(new Route(method, Pattern.compile(expression, Pattern.DOTALL), handler));
    return this;
  }

  @Override
  public void handle(ServerRequest request, ServerResponse response) throws IOException {
    for (Route route : routes) {
      if (route.method.equals(request.getMethod())) {
        Matcher matcher = route.path.matcher(request.getPath());
        if (matcher.matches()) {
          request.setPathParameters(matcher);
          route.handler.handle(request, response);
          return;
        }
      }
    }
    throw new ProblemException(
        HttpResponseStatus.NOT_FOUND,
        "%s %s is not an operation of this node"
            .formatted(request.getMethod(), request.getRawPath()));
  }
}
