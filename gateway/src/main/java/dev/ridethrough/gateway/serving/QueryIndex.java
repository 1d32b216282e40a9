package dev.ridethrough.gateway.serving;

import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.WindowEnds;
import dev.ridethrough.core.result.ResultStatus;
import dev.ridethrough.core.result.codec.ResultRecord;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The current version of each window of one query.
 *
 * <p>A window goes from absent through UNAVAILABLE and APPROXIMATE to EXACT, and may skip states.
 * One approximate version replaces another only if some group improves and none gets worse. Only
 * the exact version of a later revision round replaces an exact one. Only a final version expires,
 * after which {@code finishedEnds} and {@code finalEnds} still reject candidates.
 */
final class QueryIndex {
  /** One progress record can change several windows, so a version alone is not a unique key. */
  private record ChangeKey(long version, long windowEndMillis) {
    static final Comparator<ChangeKey> ORDER =
        Comparator.comparingLong(ChangeKey::version).thenComparingLong(ChangeKey::windowEndMillis);

    static ChangeKey of(ResultVersion version) {
      return new ChangeKey(version.version(), version.windowEndMillis());
    }
  }

  private final NavigableMap<Long, ResultVersion> versionsByEnd = new TreeMap<>();
  private final NavigableMap<ChangeKey, ResultVersion> versionsByChange =
      new TreeMap<>(ChangeKey.ORDER);

  /** Has an entry for each window whose current version is not exact. */
  private final NavigableMap<Long, byte[]> groupStatusesByEnd = new TreeMap<>();

  /** Incomplete candidates by window end and candidate ID. They last until one is exact. */
  private final NavigableMap<Long, NavigableMap<Long, CandidateAssembly>> assembliesByEnd =
      new TreeMap<>();

  private TimeRanges finishedEnds = TimeRanges.EMPTY;

  /** Empty without allowed lateness, where every exact version is final. */
  private TimeRanges finalEnds = TimeRanges.EMPTY;

  private boolean allowsLateness;

  /** Null unless the job has a row sink. */
  private @Nullable SupersededVersions supersededVersions;

  QueryIndex(boolean allowsLateness) {
    this.allowsLateness = allowsLateness;
  }

  @Nullable SupersededVersions getSupersededVersions() {
    return supersededVersions;
  }

  void setSupersededVersions(@Nullable SupersededVersions versions) {
    supersededVersions = versions;
  }

  /** Drops the predecessors of the versions that were published before {@code sinkTimeMillis}. */
  void releaseSupersededVersions(long sinkTimeMillis) {
    if (supersededVersions != null) {
      supersededVersions.removeWindows(
          endMillis ->
              !(versionsByEnd.get(endMillis) instanceof ResultVersion current)
                  || current.publishedAtMillis() < sinkTimeMillis);
    }
  }

  /** The existing exact versions stay final. */
  void enableLateness() {
    allowsLateness = true;
  }

  static QueryIndex readFrom(ByteReader reader, boolean allowsLateness) {
    QueryIndex resultIndex = new QueryIndex(allowsLateness);
    if (allowsLateness) {
      resultIndex.finalEnds = TimeRanges.readFrom(reader);
    }
    resultIndex.finishedEnds = TimeRanges.readFrom(reader);
    for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
      ResultVersion version = ResultVersion.readFrom(reader);
      resultIndex.setVersion(
          allowsLateness ? version.withRevision(Revision.readFrom(reader)) : version,
          reader.readBytes());
    }
    for (int windowCount = reader.readVarInt(); windowCount > 0; windowCount--) {
      NavigableMap<Long, CandidateAssembly> assemblies =
          resultIndex.getAssemblies(reader.readVarLong());
      for (int remainingCount = reader.readVarInt(); remainingCount > 0; remainingCount--) {
        assemblies.put(reader.readLong(), CandidateAssembly.readFrom(reader));
      }
    }
    return resultIndex;
  }

  /** Returns a writer of the current state that may run later, on any thread. */
  Consumer<ByteWriter> captureState() {
    boolean hasRevisions = allowsLateness;
    TimeRanges capturedEnds = finishedEnds;
    TimeRanges capturedFinalEnds = finalEnds;
    List<ResultVersion> versions = new ArrayList<>(versionsByEnd.values());
    Map<Long, byte[]> groupStatuses = new TreeMap<>(groupStatusesByEnd);
    byte[] assemblyBytes = encodeAssemblies();
    return writer -> {
      if (hasRevisions) {
        capturedFinalEnds.writeTo(writer);
      }
      capturedEnds.writeTo(writer);
      writer.writeList(
          versions,
          version -> {
            version.writeTo(writer);
            if (hasRevisions) {
              version.revision().writeTo(writer);
            }
            writer.writeBytes(groupStatuses.getOrDefault(version.windowEndMillis(), new byte[0]));
          });
      writer.writeRawBytes(assemblyBytes, 0, assemblyBytes.length);
    };
  }

  private byte[] encodeAssemblies() {
    ByteWriter writer = new ByteWriter().writeVarLong(assembliesByEnd.size());
    assembliesByEnd.forEach(
        (endMillis, assemblies) -> {
          writer.writeVarLong(endMillis).writeVarLong(assemblies.size());
          assemblies.forEach((id, assembly) -> assembly.writeTo(writer.writeLong(id)));
        });
    return writer.toByteArray();
  }

  void applyCandidate(long offset, long timeMillis, ResultRecord.Candidate candidate) {
    long endMillis = candidate.windowEndMillis();
    if (candidate.round() == 0 ? hasExactResult(endMillis) : !isLaterRevision(candidate)) {
      return;
    }
    NavigableMap<Long, CandidateAssembly> assemblies = getAssemblies(endMillis);
    CandidateAssembly assembly =
        assemblies.computeIfAbsent(candidate.candidateId(), _ -> new CandidateAssembly());
    if (!assembly.addFragment(offset, candidate)) {
      return;
    }
    assemblies.remove(candidate.candidateId());
    if (assemblies.isEmpty() || candidate.status() == ResultStatus.EXACT) {
      assembliesByEnd.remove(endMillis);
    }
    byte[] groupStatuses = assembly.joinGroupStatuses();
    if (candidate.round() > 0 || improvesWindow(endMillis, candidate.status(), groupStatuses)) {
      ResultVersion previous = candidate.round() == 0 ? null : versionsByEnd.get(endMillis);
      setVersion(
          new ResultVersion(
              endMillis,
              offset,
              candidate.status(),
              previous == null ? candidate.closedAtMillis() : previous.closedAtMillis(),
              timeMillis,
              assembly.listOffsets(),
              assembly.sumByteCounts(),
              createRevision(candidate, previous)),
          groupStatuses);
    }
  }

  /** Each new version has the record at {@code offset} as its only fragment. */
  void applyUnavailableRange(
      long offset, long timeMillis, ResultRecord.WindowRange range, long payloadBytes) {
    List<Long> fragmentOffsets = List.of(offset);
    for (int windowIndex = 0; windowIndex < range.windowCount(); windowIndex++) {
      long endMillis = range.firstEndMillis() + windowIndex * range.stepMillis();
      if (!hasVersion(endMillis) && !finishedEnds.containsTime(endMillis)) {
        setVersion(
            new ResultVersion(
                endMillis,
                offset,
                ResultStatus.UNAVAILABLE,
                range.closedAtMillis(),
                timeMillis,
                fragmentOffsets,
                payloadBytes),
            new byte[0]);
      }
    }
  }

  /** A window that finishes without an exact candidate has no groups. */
  void applyProgress(long offset, long timeMillis, TimeRanges ends) {
    // The incomplete candidates of windows that had finished before belong to revisions.
    TimeRanges addedEnds = ends.subtractRanges(finishedEnds);
    finishedEnds = finishedEnds.addRanges(addedEnds);
    for (TimeRange range : addedEnds.ranges()) {
      assembliesByEnd.subMap(range.startMillis(), range.endMillis()).clear();
      for (long endMillis :
          List.copyOf(groupStatusesByEnd.subMap(range.startMillis(), range.endMillis()).keySet())) {
        ResultVersion previous = Objects.requireNonNull(versionsByEnd.get(endMillis));
        long closedAtMillis = previous.isOpen() ? timeMillis : previous.closedAtMillis();
        setVersion(
            new ResultVersion(
                endMillis,
                offset,
                ResultStatus.EXACT,
                closedAtMillis,
                timeMillis,
                List.of(),
                0,
                Revision.getFirst(!allowsLateness)),
            new byte[0]);
      }
    }
  }

  /** Each window of {@code ends} has its last exact version already, or is empty. */
  void applyFinalization(long offset, long timeMillis, TimeRanges ends) {
    TimeRanges addedEnds = ends.subtractRanges(finalEnds);
    finalEnds = finalEnds.addRanges(addedEnds);
    WindowEnds.removeWindows(assembliesByEnd, addedEnds);
    for (ResultVersion version : WindowEnds.selectWindows(versionsByEnd, addedEnds).values()) {
      if (!version.revision().isFinal()) {
        setVersion(version.createFinalVersion(offset, timeMillis), new byte[0]);
      }
    }
  }

  /**
   * Drops up to {@code maxCount} final versions published before {@code cutoffMillis}, oldest
   * first.
   */
  void expireVersions(long cutoffMillis, int maxCount) {
    int minWindowCount = getWindowCount() - maxCount;
    Iterator<ResultVersion> versions = versionsByChange.values().iterator();
    while (versions.hasNext() && getWindowCount() > minWindowCount) {
      ResultVersion version = versions.next();
      if (version.publishedAtMillis() >= cutoffMillis) {
        return;
      }
      if (version.revision().isFinal()) {
        long endMillis = version.windowEndMillis();
        versions.remove();
        versionsByEnd.remove(endMillis);
        TimeRanges expiredEnd = TimeRanges.of(endMillis, endMillis + 1);
        finishedEnds = finishedEnds.addRanges(expiredEnd);
        finalEnds = allowsLateness ? finalEnds.addRanges(expiredEnd) : finalEnds;
      }
    }
  }

  TimeRanges getFinishedEnds() {
    return finishedEnds;
  }

  TimeRanges getFinalEnds() {
    return finalEnds;
  }

  boolean hasVersion(long windowEndMillis) {
    return versionsByEnd.containsKey(windowEndMillis);
  }

  /** Returns a view of the versions with {@code fromMillis <= end < toMillis}, by window end. */
  NavigableMap<Long, ResultVersion> selectWindows(long fromMillis, long toMillis) {
    return versionsByEnd.subMap(fromMillis, true, Math.max(fromMillis, toMillis), false);
  }

  /** Returns a view of the versions that follow the given one, in the order of publication. */
  Collection<ResultVersion> selectChangesAfter(long version, long windowEndMillis) {
    return versionsByChange.tailMap(new ChangeKey(version, windowEndMillis), false).values();
  }

  /** Returns a view of the versions up to {@code maxVersion}, the last published first. */
  Collection<ResultVersion> selectChangesDescending(long maxVersion) {
    return versionsByChange
        .headMap(new ChangeKey(maxVersion, Long.MAX_VALUE), true)
        .descendingMap()
        .values();
  }

  int getWindowCount() {
    return versionsByEnd.size();
  }

  List<Long> listOldestInexactEnds(int maxCount) {
    return groupStatusesByEnd.keySet().stream().limit(maxCount).toList();
  }

  int getInexactWindowCount() {
    return groupStatusesByEnd.size();
  }

  /** Returns the offsets of the records that hold a retained or a possible future version. */
  LongStream streamRequiredOffsets() {
    Stream<List<Long>> incompleteOffsets =
        assembliesByEnd.values().stream()
            .flatMap(assemblies -> assemblies.values().stream())
            .map(CandidateAssembly::listOffsets);
    Stream<ResultVersion> versions =
        Stream.concat(
            versionsByEnd.values().stream(),
            Stream.ofNullable(supersededVersions).flatMap(SupersededVersions::streamVersions));
    return Stream.concat(versions.map(ResultVersion::fragmentOffsets), incompleteOffsets)
        .flatMap(List::stream)
        .mapToLong(Long::longValue);
  }

  private NavigableMap<Long, CandidateAssembly> getAssemblies(long endMillis) {
    return assembliesByEnd.computeIfAbsent(endMillis, _ -> new TreeMap<>());
  }

  private boolean isLaterRevision(ResultRecord.Candidate candidate) {
    ResultVersion current = versionsByEnd.get(candidate.windowEndMillis());
    return candidate.status() == ResultStatus.EXACT
        && !finalEnds.containsTime(candidate.windowEndMillis())
        && (current == null || current.revision().round() < candidate.round());
  }

  private static Revision createRevision(
      ResultRecord.Candidate candidate, @Nullable ResultVersion previous) {
    boolean isFinal = candidate.isFinal() && candidate.status() == ResultStatus.EXACT;
    return candidate.round() == 0
        ? Revision.getFirst(isFinal)
        : new Revision(
            candidate.round(), previous == null ? 1 : previous.revision().number() + 1, isFinal);
  }

  private boolean hasExactResult(long endMillis) {
    return finishedEnds.containsTime(endMillis)
        || (hasVersion(endMillis) && !groupStatusesByEnd.containsKey(endMillis));
  }

  private boolean improvesWindow(long endMillis, ResultStatus status, byte[] groupStatuses) {
    ResultVersion current = versionsByEnd.get(endMillis);
    if (current == null || status != current.status()) {
      return current == null || status.compareTo(current.status()) > 0;
    }
    byte[] currentStatuses = Objects.requireNonNull(groupStatusesByEnd.get(endMillis));
    if (groupStatuses.length != currentStatuses.length) {
      return false;
    }
    boolean improvesAnyGroup = false;
    for (int groupIndex = 0; groupIndex < groupStatuses.length; groupIndex++) {
      if (groupStatuses[groupIndex] < currentStatuses[groupIndex]) {
        return false;
      }
      improvesAnyGroup |= groupStatuses[groupIndex] > currentStatuses[groupIndex];
    }
    return improvesAnyGroup;
  }

  private void setVersion(ResultVersion version, byte[] groupStatuses) {
    ResultVersion previous = versionsByEnd.put(version.windowEndMillis(), version);
    if (previous != null) {
      versionsByChange.remove(ChangeKey.of(previous));
      if (supersededVersions != null
          && !previous.fragmentOffsets().equals(version.fragmentOffsets())) {
        supersededVersions.addVersion(previous);
      }
    }
    versionsByChange.put(ChangeKey.of(version), version);
    if (version.status() == ResultStatus.EXACT) {
      groupStatusesByEnd.remove(version.windowEndMillis());
    } else {
      groupStatusesByEnd.put(version.windowEndMillis(), groupStatuses);
    }
  }
}
