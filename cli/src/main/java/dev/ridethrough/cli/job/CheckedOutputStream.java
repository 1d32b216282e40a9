package dev.ridethrough.cli.job;

import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;

/**
 * Ends the command on a write error, which a PrintWriter would only record. A reader that has
 * closed its pipe, such as {@code head}, is no error, and is left to {@code
 * PrintWriter.checkError}.
 */
final class CheckedOutputStream extends FilterOutputStream {
  CheckedOutputStream(OutputStream target) {
    super(target);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    try {
      out.write(bytes, offset, length);
    } catch (IOException cause) {
      // The JDK reports errno only as text.
      if ("Broken pipe".equals(cause.getMessage())) {
        throw cause;
      }
      throw new ConfigurationException("the output is incomplete: " + cause.getMessage(), cause);
    }
  }
}
