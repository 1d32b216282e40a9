package dev.ridethrough.broker.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;

/** Keeps other local users from reading records and logs. */
public final class PrivateDirectories {
  private PrivateDirectories() {}

  /**
   * Creates {@code directory} for its owner alone. An existing one keeps its permissions unless
   * every user may enter it, so that an operator can admit a group.
   */
  public static void createDirectory(Path directory) throws IOException {
    boolean isNew = Files.notExists(directory);
    createDurableDirectory(directory);
    if (isNew
        || Files.getPosixFilePermissions(directory).contains(PosixFilePermission.OTHERS_EXECUTE)) {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    }
  }

  /**
   * Creates {@code directory} and its missing ancestors so that they survive a power loss, and
   * returns it.
   */
  public static Path createDurableDirectory(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDurableDirectory(parent);
      Files.createDirectories(directory);
      FileDisk.syncDirectory(parent);
    }
    return directory;
  }
}
