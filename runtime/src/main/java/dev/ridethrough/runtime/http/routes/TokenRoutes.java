package dev.ridethrough.runtime.http.routes;

import static dev.ridethrough.runtime.http.Authentication.getPrincipal;
import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import dev.ridethrough.runtime.api.Principal;
import dev.ridethrough.runtime.api.TokenApi;
import dev.ridethrough.runtime.http.JsonResponses;
import dev.ridethrough.runtime.http.ProblemException;
import dev.ridethrough.runtime.http.Router;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.result.ApiJson;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;

/** The named tokens, under {@code /v1/tokens}. */
public record TokenRoutes(TokenApi api) {
  private static final int MAX_BODY_BYTES = 4 << 10;

  private record CreationBody(
      @Nullable String name, @Nullable List<String> rights, @Nullable String jobPrefix) {}

  public void addRoutes(Router router) {
    router
        .addRoute(POST, "/v1/tokens", this::createToken)
        .addRoute(GET, "/v1/tokens", this::listTokens)
        .addRoute(POST, "/v1/tokens/{token}/confirm", this::confirmToken)
        .addRoute(DELETE, "/v1/tokens/{token}", this::revokeToken);
  }

  private void createToken(ServerRequest request, ServerResponse response) throws IOException {
    CreationBody body = parseBody(request.readAuthorizedBody(MAX_BODY_BYTES));
    if (body == null || body.name == null || body.rights == null || body.jobPrefix == null) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST,
          "the body must be a JSON object with exactly name, rights and job_prefix, which is empty"
              + " for all jobs");
    }
    request.checkClientConnected();
    TokenApi.TokenView token =
        api.createToken(getPrincipal(request), body.name, body.rights, body.jobPrefix);
    response.setHeader("Location", "/v1/tokens/" + token.name());
    JsonResponses.sendJson(response, HttpResponseStatus.CREATED, token);
  }

  private void listTokens(ServerRequest request, ServerResponse response) {
    JsonResponses.sendJson(
        response, HttpResponseStatus.OK, Map.of("tokens", api.listTokens(getPrincipal(request))));
  }

  private void confirmToken(ServerRequest request, ServerResponse response) {
    api.confirmToken(getPrincipal(request), request.getPathParameter("token"));
    response.sendNoContent();
  }

  private void revokeToken(ServerRequest request, ServerResponse response) {
    Principal principal = getPrincipal(request);
    String expectedId = request.findHeader("Token-Id");
    api.revokeToken(
        principal,
        request.getPathParameter("token"),
        token -> {
          // A client that is still connected was waiting for its response while this token existed.
          if (expectedId == null) {
            request.checkClientConnected();
          }
          return expectedId == null || expectedId.equals(token.id());
        });
    response.sendNoContent();
  }

  private static @Nullable CreationBody parseBody(byte[] json) {
    try {
      return ApiJson.MAPPER
          .readerFor(CreationBody.class)
          .with(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .readValue(json);
    } catch (JacksonException _) {
      return null;
    }
  }
}
