package dev.ridethrough.cli.cluster;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** How long nodes may take to become ready. A broker first verifies or copies its whole log. */
final class ReadyTimeout {
  private static final Duration MIN_TIMEOUT = Duration.ofMinutes(3);
  private static final long MIN_BYTES_PER_SECOND = 10 << 20;

  private ReadyTimeout() {}

  static Duration computeTimeout(List<Path> brokerDirectories) {
    long byteCount =
        brokerDirectories.stream()
            .flatMap(directory -> Stream.of("blocks", "ordered").map(directory::resolve))
            .map(directory -> directory.toFile().listFiles())
            .filter(Objects::nonNull)
            .flatMap(Arrays::stream)
            .mapToLong(File::length)
            .sum();
    return MIN_TIMEOUT.plusSeconds(byteCount / MIN_BYTES_PER_SECOND);
  }
}
