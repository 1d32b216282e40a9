package dev.ridethrough.cli.load;

import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.runtime.config.ConfigurationException;
import dev.ridethrough.runtime.http.GzipMemberStream;
import java.io.FileInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A file to load, or standard input if {@code path} is "-". Either may be gzipped. */
public record InputFile(Path path, InputFormat format) {

  private static final byte[] GZIP_MAGIC = {0x1F, (byte) 0x8B};

  /** Takes the format from the extension if {@code declaredFormat} is null. */
  public static InputFile fromPath(Path path, @Nullable InputFormat declaredFormat) {
    if (declaredFormat != null) {
      return new InputFile(path, declaredFormat);
    }
    String name = path.toString().toLowerCase(Locale.ROOT).replaceFirst("\\.gz$", "");
    return new InputFile(
        path,
        switch (name.substring(name.lastIndexOf('.') + 1)) {
          case "csv", "tsv", "txt" -> InputFormat.CSV;
          case "ndjson", "jsonl" -> InputFormat.NDJSON;
          case "json" -> InputFormat.JSON;
          case "arrow", "arrows" -> InputFormat.ARROW;
          default ->
              throw new ConfigurationException(
                  "file=%s has no known extension; set --format to csv, ndjson, json or arrow"
                      .formatted(path));
        });
  }

  /** Returns 0 for standard input and pipes. */
  long getByteCount() {
    return isStandardInput() ? 0 : path.toFile().length();
  }

  /** {@code byteCounter} is told how many bytes each read takes from the file. */
  InputStream openStream(LongConsumer byteCounter) throws IOException {
    InputStream counted =
        new FilterInputStream(isStandardInput() ? System.in : new FileInputStream(path.toFile())) {
          @Override
          public int read(byte[] target, int offset, int length) throws IOException {
            int count = in.read(target, offset, length);
            byteCounter.accept(Math.max(0, count));
            return count;
          }
        };
    PushbackInputStream input = new PushbackInputStream(counted, GZIP_MAGIC.length);
    byte[] prefix = input.readNBytes(GZIP_MAGIC.length);
    input.unread(prefix);
    return Arrays.equals(prefix, GZIP_MAGIC) ? new GzipMemberStream(input) : input;
  }

  /** Returns false for standard input and pipes. */
  boolean isRereadable() {
    return !isStandardInput() && Files.isRegularFile(path);
  }

  private boolean isStandardInput() {
    return path.toString().equals("-");
  }

  public String describeLine(long line) {
    return path + (format == InputFormat.ARROW ? ", record " : ", line ") + line;
  }
}
