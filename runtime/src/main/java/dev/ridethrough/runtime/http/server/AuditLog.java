package dev.ridethrough.runtime.http.server;

import dev.ridethrough.runtime.api.Principal;
import dev.ridethrough.runtime.http.ServerRequest;
import dev.ridethrough.runtime.http.ServerResponse;
import dev.ridethrough.runtime.result.CsvFormat;
import dev.ridethrough.runtime.security.AccessRight;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Collections;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs who has changed a job, a token or a broker. Records and rows are data, and are omitted. */
final class AuditLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(AuditLog.class);
  private static final Pattern CHANGE_PATH = Pattern.compile("(?s)/v1/(jobs|tokens|brokers)(/.*)?");

  private AuditLog() {}

  /**
   * Also logs a failed request, which may have had its effect. Without credentials, {@code
   * principal} is null.
   */
  static void logChange(
      @Nullable Principal principal,
      AccessRight right,
      ServerRequest request,
      ServerResponse response) {
    if ((right != AccessRight.ADMIN && !request.getMethod().equals(HttpMethod.DELETE))
        || !CHANGE_PATH.matcher(request.getPath()).matches()) {
      return;
    }
    HttpResponseStatus status = response.findStatus();
    String location = response.findHeader("Location");
    LOGGER.info(
        "Audit: token={} method={} path={} status={}{}",
        principal == null ? "(none)" : formatToken(principal),
        request.getMethod(),
        CsvFormat.escapeControlCharacters(request.getRawPath()),
        status == null ? "error" : status.code(),
        location == null ? "" : " created=" + location);
  }

  /** The parentheses are in no token's name. */
  private static String formatToken(Principal principal) {
    return principal.tokenName() instanceof String name
        ? name
        : "(" + Collections.max(principal.rights()).getTokenFileName() + ")";
  }
}
