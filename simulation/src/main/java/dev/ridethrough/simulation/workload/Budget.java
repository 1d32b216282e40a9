package dev.ridethrough.simulation.workload;

import java.math.BigDecimal;

/** An error budget. {@code relative} is a fraction. */
public record Budget(BigDecimal relative, BigDecimal absolute) {
  String formatYaml() {
    return "{relative: %s%%, absolute: %s}"
        .formatted(relative.movePointRight(2).toPlainString(), absolute);
  }
}
