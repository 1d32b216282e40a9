package dev.ridethrough.broker.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectoryPermissionsTest {
  @ParameterizedTest
  @CsvSource({"rwxr-xr-x, rwx------", "rwxr-x---, rwxr-x---"})
  void deniesOtherUsersTheFilesOfABroker(
      String permissions, String expected, @TempDir Path directory) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString(permissions));

    FileDisk _ = new FileDisk(directory);

    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory)))
        .isEqualTo(expected);
  }
}
