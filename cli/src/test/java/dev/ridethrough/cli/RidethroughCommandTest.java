package dev.ridethrough.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class RidethroughCommandTest {
  @Test
  void printsAVersionThatNoEarlierReleasePrints() {
    StringWriter output = new StringWriter();

    int exitCode =
        RidethroughCommand.createCommandLine().setOut(new PrintWriter(output)).execute("--version");

    assertThat(exitCode).isZero();
    assertThat(output.toString().strip())
        .matches("ridethrough [0-9.]+")
        .isNotEqualTo("ridethrough 0.1.0");
  }
}
