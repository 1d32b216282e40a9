package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The earlier versions of one query's windows, of which a row sink may have written any. They are
 * retained until it has written the current version, which deletes their remaining rows.
 */
final class SupersededVersions {
  private final NavigableMap<Long, List<ResultVersion>> versionsByEnd = new TreeMap<>();
  private int versionCount;

  static SupersededVersions readFrom(ByteReader reader) {
    SupersededVersions superseded = new SupersededVersions();
    reader.readList(() -> ResultVersion.readFrom(reader)).forEach(superseded::addVersion);
    return superseded;
  }

  /** Returns a writer of the current state that may run later, on any thread. */
  Consumer<ByteWriter> captureState() {
    List<ResultVersion> versions = streamVersions().toList();
    return writer -> writer.writeList(versions, version -> version.writeTo(writer));
  }

  void addVersion(ResultVersion version) {
    versionsByEnd.computeIfAbsent(version.windowEndMillis(), _ -> new ArrayList<>(2)).add(version);
    versionCount++;
  }

  /** Returns a copy, oldest first. */
  List<ResultVersion> listVersions(long windowEndMillis) {
    return List.copyOf(versionsByEnd.getOrDefault(windowEndMillis, List.of()));
  }

  Stream<ResultVersion> streamVersions() {
    return versionsByEnd.values().stream().flatMap(List::stream);
  }

  int getVersionCount() {
    return versionCount;
  }

  void removeWindows(LongPredicate endFilter) {
    versionsByEnd.keySet().removeIf(endFilter::test);
    versionCount = versionsByEnd.values().stream().mapToInt(List::size).sum();
  }
}
