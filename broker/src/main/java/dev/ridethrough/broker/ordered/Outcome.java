package dev.ridethrough.broker.ordered;

import java.util.List;
import java.util.Optional;

/** The values that a {@link Command} returned, or the reason why it changed nothing. */
record Outcome(Optional<String> error, List<Long> values) {
  static Outcome fromValues(Long... values) {
    return new Outcome(Optional.empty(), List.of(values));
  }

  static Outcome fromError(String format, Object... arguments) {
    return new Outcome(Optional.of(format.formatted(arguments)), List.of());
  }

  static Outcome fromUnknownTopic(String name) {
    return fromError("topic %s does not exist", name);
  }
}
