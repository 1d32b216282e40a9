package dev.ridethrough.runtime.http.routes;

import dev.ridethrough.runtime.http.ProblemException;
import io.helidon.http.HeaderNames;
import io.helidon.http.Status;
import io.helidon.webserver.http.HttpRules;
import io.helidon.webserver.http.HttpService;
import io.helidon.webserver.http.ServerResponse;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.regex.Pattern;

/** Serves the dashboard and the OpenAPI document from the class path. They hold no user data. */
public final class StaticRoutes implements HttpService {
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

  @Override
  public void routing(HttpRules rules) {
    rules
        .get("/", (_, response) -> sendResource(response, "dashboard/index.html"))
        .get("/openapi.yaml", (_, response) -> sendResource(response, "openapi.yaml"))
        .get(
            "/assets/{name}",
            (request, response) -> {
              String name = request.path().pathParameters().get("name");
              if (ASSET_NAME.matcher(name).matches()) {
                sendResource(response, "dashboard/" + name);
              } else {
                response.next();
              }
            });
  }

  private static void sendResource(ServerResponse response, String name) throws IOException {
    try (InputStream input = StaticRoutes.class.getResourceAsStream("/" + name)) {
      if (input == null) {
        throw new ProblemException(Status.NOT_FOUND_404, "file=%s does not exist".formatted(name));
      }
      String extension = name.substring(name.lastIndexOf('.') + 1);
      response.header(HeaderNames.CONTENT_TYPE, CONTENT_TYPES.get(extension));
      response.header("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      response.send(input.readAllBytes());
    }
  }
}
