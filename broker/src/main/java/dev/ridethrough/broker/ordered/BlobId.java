package dev.ridethrough.broker.ordered;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * Names an immutable file: a large record, or a chunk of small ones. The name verifies the content.
 *
 * @param epoch the {@link OrderedState#getEpoch epoch} at its creation
 * @param ownerId the ID of a record's client, or of a chunk's topic
 * @param number the client's sequence number, or the chunk's first offset
 */
record BlobId(long epoch, long ownerId, long number, int byteCount, int checksum) {
  /** The 1 is the format version. */
  private static final String FILE_PREFIX = "blob-1-";

  private static final Pattern FILE_NAME =
      Pattern.compile(FILE_PREFIX + "([0-9a-f]{1,16}-){3}[0-9a-f]{1,7}-[0-9a-f]{1,8}");

  static BlobId fromContent(long epoch, long ownerId, long number, byte[] content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    return new BlobId(epoch, ownerId, number, content.length, (int) checksum.getValue());
  }

  static Optional<BlobId> parseFileName(String name) {
    if (!FILE_NAME.matcher(name).matches()) {
      return Optional.empty();
    }
    long[] fields =
        Stream.of(name.substring(FILE_PREFIX.length()).split("-"))
            .mapToLong(HexFormat::fromHexDigitsToLong)
            .toArray();
    return Optional.of(
        new BlobId(fields[0], fields[1], fields[2], (int) fields[3], (int) fields[4]));
  }

  String toFileName() {
    return FILE_PREFIX + "%x-%x-%x-%x-%x".formatted(epoch, ownerId, number, byteCount, checksum);
  }

  boolean matchesContent(byte[] content) {
    return equals(fromContent(epoch, ownerId, number, content));
  }
}
