package dev.ridethrough.verification.deployment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads files that another process is about to write. */
final class TestFiles {
  private TestFiles() {}

  /** Returns the empty string if the file does not exist yet. */
  static String readText(Path file) {
    try {
      return Files.exists(file) ? Files.readString(file) : "";
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
