package dev.ridethrough.cli.load;

import java.util.Collections;
import java.util.HashSet;
import java.util.List;

/**
 * Recognizes input whose content ID differs from that of an earlier load.
 *
 * @param fileDigests of each file's uncompressed bytes, in the order of the command line
 * @param sampleHashes of a few records of each file; see {@link FileContent#streamSampleHashes}.
 *     Every record that is a sample of an earlier load is one too.
 */
public record InputFingerprint(List<String> fileDigests, List<Long> sampleHashes) {
  boolean hasSameFiles(InputFingerprint other) {
    return fileDigests.stream()
        .sorted()
        .toList()
        .equals(other.fileDigests.stream().sorted().toList());
  }

  boolean sharesRecord(InputFingerprint other) {
    return !Collections.disjoint(new HashSet<>(sampleHashes), other.sampleHashes);
  }
}
