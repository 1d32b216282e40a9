package dev.ridethrough.runtime.http;

import static java.util.Objects.requireNonNullElse;

import dev.ridethrough.runtime.api.WindowSelection;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The parameters of a URL. Each has at least one value. A malformed value ends the request. */
public record QueryParameters(Map<String, List<String>> values) {
  /** Returns null if the parameter is absent or empty. */
  public @Nullable String findText(String name) {
    List<String> texts = values.get(name);
    return texts == null || texts.getLast().isEmpty() ? null : texts.getLast();
  }

  public @Nullable Long findTimeMillis(String name) {
    String text = findText(name);
    return text == null ? null : TimeParameters.parseTime(name, text);
  }

  public WindowSelection parseWindowSelection() {
    return new WindowSelection(
        requireNonNullElse(findTimeMillis("from"), Long.MIN_VALUE),
        requireNonNullElse(findTimeMillis("to"), Long.MAX_VALUE),
        requireNonNullElse(findTimeMillis("end_from"), Long.MIN_VALUE),
        requireNonNullElse(findTimeMillis("end_to"), Long.MAX_VALUE),
        requireNonNullElse(
            findCount("limit", WindowSelection.MAX_LIMIT), WindowSelection.MAX_LIMIT));
  }

  private @Nullable Integer findCount(String name, int maxCount) {
    String text = findText(name);
    if (text == null) {
      return null;
    }
    int count = text.matches("\\d{1,9}") ? Integer.parseInt(text) : 0;
    if (count < 1 || count > maxCount) {
      throw new ProblemException(
          HttpResponseStatus.BAD_REQUEST, "%s=%s is outside 1..%d".formatted(name, text, maxCount));
    }
    return count;
  }
}
