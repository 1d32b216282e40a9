package dev.ridethrough.cli.load;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Compares every record of each file of one input with the samples of its other files. */
final class FileOverlaps {
  /** It is less than 1, because the last line of a copy of a growing file may be incomplete. */
  private static final double MIN_INCLUDED_FRACTION = 0.9;

  /** The file at {@code fileIndex} has {@code fraction} of the samples of another. */
  record Overlap(int fileIndex, int sampledFileIndex, double fraction) {
    boolean isInclusion() {
      return fraction >= MIN_INCLUDED_FRACTION;
    }
  }

  private final Long2ObjectMap<List<Integer>> fileIndexesByHash = new Long2ObjectOpenHashMap<>();
  private final int[] sampleCounts;

  /** The samples that the current file has. */
  private final Set<Long> matchedHashes = new HashSet<>();

  private @Nullable Overlap largest;

  FileOverlaps(List<FileContent> contents) {
    sampleCounts = new int[contents.size()];
    for (int index = 0; index < contents.size(); index++) {
      for (long hash : contents.get(index).streamSampleHashes().distinct().toList()) {
        fileIndexesByHash.computeIfAbsent(hash, (long _) -> new ArrayList<>()).add(index);
        sampleCounts[index]++;
      }
    }
  }

  void addRecord(FileRecord record) {
    long hash = FileContent.hashRecord(record);
    if (fileIndexesByHash.containsKey(hash)) {
      matchedHashes.add(hash);
    }
  }

  /** The records that were added since the last call are those of {@code fileIndex}. */
  void finishFile(int fileIndex) {
    Map<Integer, Integer> countsByFileIndex = new TreeMap<>();
    for (long hash : matchedHashes) {
      fileIndexesByHash.get(hash).forEach(index -> countsByFileIndex.merge(index, 1, Integer::sum));
    }
    matchedHashes.clear();
    countsByFileIndex.remove(fileIndex);
    countsByFileIndex.forEach(
        (index, count) -> {
          double fraction = (double) count / sampleCounts[index];
          if (largest == null || fraction > largest.fraction()) {
            largest = new Overlap(fileIndex, index, fraction);
          }
        });
  }

  /** Returns null if no file has a sample of another. */
  @Nullable Overlap findLargestOverlap() {
    return largest;
  }
}
