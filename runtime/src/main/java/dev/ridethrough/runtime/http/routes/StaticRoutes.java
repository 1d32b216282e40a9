package dev.ridethrough.runtime.http.routes;

import static io.netty.handler.codec.http.HttpMethod.GET;
import static java.util.Objects.requireNonNull;

import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Pattern;

/** Serves the dashboard and the OpenAPI document from the class path. They hold no user data. */
public final class StaticRoutes {
  private static final Pattern ASSET_NAME = Pattern.compile("[a-z-]+\\.(js|css|svg)");
  private static final Map<String, String> CONTENT_TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  /** The page may connect to other gateways, which join after it has loaded. */
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; connect-src http: https:; base-uri 'none'; form-action 'none';"
          + " frame-ancestors 'none'; require-trusted-types-for 'script'";

  private StaticRoutes() {}

  public static void addRoutes(Router router) {
    router
        .addRoute(GET, "/", (_, response) -> sendResource(response, "dashboard/index.html"))
        .addRoute(GET, "/openapi.yaml", (_, response) -> sendResource(response, "openapi.yaml"))
        .addRoute(
            GET,
            "/assets/{name}",
            (request, response) -> {
              String name = request.getPathParameter("name");
              if (ASSET_NAME.matcher(name).matches()) {
                sendResource(response, "dashboard/" + name);
              } else {
                throw createNotFound(name);
              }
            });
  }

  private static void sendResource(ServerResponse response, String name) throws IOException {
    try (InputStream input = StaticRoutes.class.getResourceAsStream("/" + name)) {
      if (input == null) {
        throw createNotFound(name);
      }
      String extension = name.substring(name.lastIndexOf('.') + 1);
      response.setHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      response.sendBody(
          HttpResponseStatus.OK,
          requireNonNull(CONTENT_TYPES.get(extension)),
          input.readAllBytes());
    }
  }

  private static ProblemException createNotFound(String name) {
    return new ProblemException(
        HttpResponseStatus.NOT_FOUND, "file=%s does not exist".formatted(name));
  }
}
