package dev.ridethrough.cli.cluster;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.nio.file.Path;

/** The directory with bin/, lib/ and examples/ that this process runs from. */
public final class Installation {
  private Installation() {}

  public static Path getHome() {
    String home = System.getProperty("ridethrough.home");
    if (home == null) {
      throw new ConfigurationException("run this command through the `ridethrough` script");
    }
    return Path.of(home);
  }
}
