package dev.ridethrough.cli.job;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class TokenFileTest {
  @Test
  void acceptsAByteOrderMark(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(directory.resolve("read.token"), Character.toString(0xFEFF) + "abc\r\n");
    GatewayOptions options =
        CommandLine.populateCommand(
            new GatewayOptions(), "--url=http://127.0.0.1:1", "--token-file=" + file);

    assertThatCode(options::createClient).doesNotThrowAnyException();
  }
}
