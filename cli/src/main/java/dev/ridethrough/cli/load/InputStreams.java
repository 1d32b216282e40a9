package dev.ridethrough.cli.load;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongConsumer;
import org.apache.commons.io.input.CloseShieldInputStream;

/** Opens input files. To read standard input or a pipe more than once, it keeps a copy on disk. */
final class InputStreams implements Closeable {
  private final Path temporaryDirectory;
  private final boolean mayReread;
  private final Map<InputFile, FileChannel> copies = new HashMap<>();

  InputStreams(Path temporaryDirectory, boolean mayReread) {
    this.temporaryDirectory = temporaryDirectory;
    this.mayReread = mayReread;
  }

  InputStream openStream(InputFile file, LongConsumer byteCounter) throws IOException {
    if (!mayReread || file.isRereadable()) {
      return file.openStream(byteCounter);
    }
    FileChannel copy = copies.get(file);
    if (copy == null) {
      copy = SortedRun.openTemporaryFile(temporaryDirectory);
      copies.put(file, copy);
      try (InputStream input = file.openStream(byteCounter)) {
        input.transferTo(Channels.newOutputStream(copy));
      }
    }
    return CloseShieldInputStream.wrap(Channels.newInputStream(copy.position(0)));
  }

  @Override
  public void close() throws IOException {
    for (FileChannel copy : copies.values()) {
      copy.close();
    }
  }
}
