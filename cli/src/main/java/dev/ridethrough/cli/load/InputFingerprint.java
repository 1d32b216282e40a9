package dev.ridethrough.cli.load;

import java.util.List;

/**
 * Recognizes input whose content ID differs from that of an earlier load.
 *
 * @param fileDigests of each file's uncompressed bytes, in the order of the command line
 */
public record InputFingerprint(List<String> fileDigests) {
  boolean hasSameFiles(InputFingerprint other) {
    return fileDigests.stream()
        .sorted()
        .toList()
        .equals(other.fileDigests.stream().sorted().toList());
  }
}
