package dev.ridethrough.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class GatewayWarmUpTest {
  @Test
  void encodesTheRowsOfEveryFormat() {
    // Nine batches of 10,000 rows take at least 10 bytes a row.
    assertThat(GatewayWarmUp.runWarmUp()).isGreaterThan(900_000);
  }
}
