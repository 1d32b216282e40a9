package dev.ridethrough.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GzipInputTest {
  @TempDir Path directory;

  @Test
  void readsAllMembersAcrossZeroPadding() throws IOException {
    assertThat(
            readParts(
                compressText("a"),
                new byte[100_000],
                compressText(""),
                compressText("b"),
                new byte[1]))
        .isEqualTo("ab");
  }

  @Test
  void failsOnTextOrDamagedHeaderAfterMember() throws IOException {
    byte[] damaged = compressText("b");
    damaged[0] ^= 1;

    assertThatThrownBy(() -> readParts(compressText("a"), damaged))
        .hasMessageContaining("gzip member 2");
    assertThatThrownBy(() -> readParts(compressText("a"), "b".getBytes(UTF_8)))
        .hasMessageContaining("gzip member 2");
  }

  @Test
  void failsOnEveryTruncationOfLaterMember() throws IOException {
    byte[] member = compressText("record");
    for (int length = 1; length < member.length; length++) {
      byte[] truncated = Arrays.copyOf(member, length);
      assertThatThrownBy(() -> readParts(member, truncated)).hasMessageContaining("gzip member 2");
    }
  }

  private String readParts(byte[]... parts) throws IOException {
    Path file = directory.resolve("a.csv.gz");
    try (OutputStream output = Files.newOutputStream(file)) {
      for (byte[] part : parts) {
        output.write(part);
      }
    }
    try (InputStream input = InputFile.fromPath(file, null).openStream(_ -> {})) {
      return new String(input.readAllBytes(), UTF_8);
    }
  }

  private static byte[] compressText(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
