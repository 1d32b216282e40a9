package dev.ridethrough.worker.state.operator;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.FLAG;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.KEY;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.NUMBER_GROUP;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.TEXT_GROUP;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.VALUE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Block;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.worker.state.approximation.BackupHeader;
import dev.ridethrough.worker.state.approximation.Completeness;
import dev.ridethrough.worker.state.approximation.ScaleHints;
import dev.ridethrough.worker.state.approximation.SelfContainedBackup;
import dev.ridethrough.worker.state.partial.PartialMerger;
import dev.ridethrough.worker.state.segment.OmittedKeyStatistics;
import dev.ridethrough.worker.state.segment.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** A seeded aggregation with its input, which goes through random backups and takeovers. */
final class RandomJob {
  private static final Measure.Kind[] KINDS =
      EnumSet.range(Measure.Kind.SUM, Measure.Kind.SQUARE_SUM_HIGH).toArray(Measure.Kind[]::new);

  private static final List<String> TEXTS =
      Arrays.asList(
          null, "", "a", "\uFF21", "\uD83D\uDE00", "a long value with more than 32 bytes", "b");
  private static final List<Long> NUMBERS =
      Arrays.asList(0L, null, -1L, 7L, 90_000L, Long.MIN_VALUE, Long.MAX_VALUE);

  final JobPlan plan;
  final List<Reduction> reductions = new ArrayList<>();
  final List<BackupHeader> headers = new ArrayList<>();
  final ReferenceModel model;
  int selfContainedCount;
  private final SplittableRandom random;
  private final boolean hasTextKeys;
  private final int textKeyLength;
  private final int keyCount;
  private final int groupCount;
  private final int valueMode;
  private final double nullShare;
  private final AggregationState[] states;
  private final List<List<Segment>> parts = new ArrayList<>();

  RandomJob(long seed) {
    random = new SplittableRandom(seed);
    hasTextKeys = random.nextBoolean();
    textKeyLength = random.nextBoolean() ? 0 : random.nextInt(6, 28);
    keyCount = chooseValue(3, 40, 400, 3000);
    groupCount = random.nextInt(1, NUMBERS.size() + 1);
    valueMode = random.nextInt(7);
    nullShare = chooseValue(0.0, 0.0, 0.0, 0.01, 0.5);
    AggregationPlan aggregation = createAggregation();
    plan =
        OperatorFixtures.createPlan(
            aggregation,
            random.nextInt(1, 5),
            hasTextKeys ? ColumnType.Kind.VARCHAR : ColumnType.Kind.BIGINT,
            ColumnType.of(ColumnType.Kind.BIGINT));
    model = new ReferenceModel(aggregation);
    states = new AggregationState[plan.layout().partitionCount()];
    for (int partition = 0; partition < states.length; partition++) {
      states[partition] = new AggregationState(plan, 0, partition);
      parts.add(new ArrayList<>());
    }
  }

  AggregationState getState(int partition) {
    return states[partition];
  }

  List<Segment> getParts(int partition) {
    return parts.get(partition);
  }

  boolean isExact() {
    return parts.stream().flatMap(List::stream).allMatch(Segment::isExact);
  }

  /** Adds rows to a new or an existing segment of each partition. */
  void addRows() {
    addRows(chooseValue(1, 10, 200, 1500), true);
  }

  private void addRows(int rowCount, boolean allowsNewSegment) {
    List<List<Object>> rows = createRows(rowCount);
    rows.forEach(model::addRow);
    List<Block> blocks = OperatorFixtures.encodeBlocks(plan, rows);
    for (int partition = 0; partition < states.length; partition++) {
      List<Segment> segments = parts.get(partition);
      if (segments.isEmpty() || (allowsNewSegment && random.nextBoolean())) {
        segments.add(states[partition].createSegment());
      }
      blocks.forEach(segments.get(random.nextInt(segments.size()))::addRows);
    }
  }

  /** Adds keys that no part has, as a segment of another window does, and may compact them away. */
  void addUnrelatedKeys() {
    List<Block> blocks = OperatorFixtures.encodeBlocks(plan, createRows(chooseValue(20, 1500)));
    for (int partition = 0; partition < states.length; partition++) {
      OperatorFixtures.createSegment(states[partition], blocks).getPresentKeyCount();
      if (random.nextBoolean()) {
        states[partition].compactKeys(parts.get(partition));
      }
    }
  }

  void mergeSegments() {
    for (List<Segment> segments : parts) {
      if (segments.size() > 1) {
        Segment removed = segments.remove(random.nextInt(segments.size()));
        segments.get(random.nextInt(segments.size())).addSegment(removed);
        removed.release();
      }
    }
  }

  /** Moves one partition to a replica, which restores its parts from one or two backups. */
  void restorePartition(ScaleHints hints, boolean allowsError) {
    int partition = random.nextInt(states.length);
    AggregationState state = states[partition];
    List<Segment> segments = parts.get(partition);
    AggregationState replica =
        OperatorFixtures.createReplica(plan, partition, state, state.getKeyCount());
    if (random.nextBoolean()) {
      runCancelledHedge(replica);
    }
    int splitIndex = random.nextInt(segments.size() + 1);
    List<Segment> restored = new ArrayList<>();
    for (List<Segment> subset :
        List.of(segments.subList(0, splitIndex), segments.subList(splitIndex, segments.size()))) {

      byte[] backup =
          state.encodeBackup(subset, allowsError ? createCompleteness(hints) : Completeness.EXACT);
      restored.add(replica.decodeBackup(backup));
      assertThat(restored.getLast().isExact()).isEqualTo(BackupHeader.fromBackup(backup).exact());
      headers.add(BackupHeader.fromBackup(backup));
      assertThat(restored.getLast().isEmpty())
          .isEqualTo(subset.stream().allMatch(Segment::isEmpty));
    }
    states[partition] = replica;
    parts.set(partition, restored);
  }

  /**
   * Tries to move one partition to a worker without keys, which restores a self-contained backup
   * and reads its key pane. The pane has further rows by then.
   */
  void restoreSelfContainedBackup(ScaleHints hints) {
    List<List<Object>> backedRows = createRows(chooseValue(10, 200, 1500));
    List<List<Object>> allRows = new ArrayList<>(backedRows);
    allRows.addAll(createRows(chooseValue(1, 200)));
    allRows.forEach(model::addRow);
    Completeness completeness = createCompleteness(hints);
    for (int partition = 0; partition < states.length; partition++) {
      AggregationState state = states[partition];
      Optional<byte[]> backup =
          SelfContainedBackup.encodeBackup(
              state,
              parts.get(partition),
              completeness,
              OperatorFixtures.createSegment(
                  state, OperatorFixtures.encodeBlocks(plan, backedRows)),
              Integer.MAX_VALUE);
      if (backup.isPresent()) {
        states[partition] = new AggregationState(plan, 0, partition);
      }
      Segment keyPane =
          OperatorFixtures.createSegment(
              states[partition], OperatorFixtures.encodeBlocks(plan, allRows));
      if (backup.isPresent()) {
        selfContainedCount++;
        parts.get(partition).clear();
        parts
            .get(partition)
            .add(SelfContainedBackup.decodeBackup(states[partition], backup.get(), keyPane));
      }
      parts.get(partition).add(keyPane);
    }
  }

  /** Adds rows, some of which stay buffered, and removes their new keys again. */
  private void runCancelledHedge(AggregationState replica) {
    int heldKeyCount = replica.getKeyCount();
    List<Block> blocks = OperatorFixtures.encodeBlocks(plan, createRows(chooseValue(20, 1500)));
    Segment segment = OperatorFixtures.createSegment(replica, blocks);
    reductions.forEach(reduction -> replica.encodePartial(reduction, List.of(segment)));
    OperatorFixtures.encodeBlocks(plan, createRows(20)).forEach(segment::addRows);
    replica.truncateKeys(heldKeyCount);
    assertThat(replica.getKeyCount()).isEqualTo(heldKeyCount);
  }

  /**
   * Moves one partition to a replica, from open-pane backups of a segment that rows keep changing.
   */
  void restoreOpenPaneBackups(ScaleHints hints, boolean allowsError) {
    int partition = random.nextInt(states.length);
    AggregationState state = states[partition];
    Segment pane = state.createSegment();
    parts.get(partition).forEach(pane::addSegment);
    parts.set(partition, new ArrayList<>(List.of(pane)));
    List<byte[]> chain = new ArrayList<>();
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      addRows(chooseValue(1, 10, 200), false);
      byte[] backup =
          state.encodeOpenPaneBackup(
              pane, allowsError ? createCompleteness(hints) : Completeness.EXACT, true, List.of());
      headers.add(BackupHeader.fromBackup(backup));
      if (!headers.getLast().incremental()) {
        chain.clear();
      }
      chain.add(backup);
    }
    states[partition] = OperatorFixtures.createReplica(plan, partition, state, state.getKeyCount());
    parts.get(partition).set(0, states[partition].decodeBackups(chain));
  }

  /** Merges the partitions through a tree of two levels. */
  PartialMerger mergePartitions(Reduction reduction) {
    List<PartialMerger> leaves =
        List.of(new PartialMerger(plan, reduction), new PartialMerger(plan, reduction));
    for (int partition = 0; partition < states.length; partition++) {
      leaves
          .get(random.nextInt(2))
          .addPartial(states[partition].encodePartial(reduction, parts.get(partition)));
    }
    PartialMerger root = new PartialMerger(plan, reduction);
    leaves.forEach(leaf -> root.addPartial(leaf.encodePartial()));
    return root;
  }

  ScaleHints createHints() {
    List<PartialMerger> mergers = reductions.stream().map(this::mergePartitions).toList();
    return ScaleHints.decodeHints(
        plan, 0, ScaleHints.fromMergers(plan, 0, 500, mergers).encodeHints());
  }

  /** Soundness must not depend on the completeness, so it may even lack a reduction. */
  Completeness createCompleteness(ScaleHints hints) {
    return new Completeness(
        reductions.stream()
            // A merged ranking would prevent every omission.
            .filter(reduction -> !(reduction instanceof Reduction.MergedTopMembers))
            .filter(_ -> random.nextInt(5) > 0)
            .toList(),
        chooseValue(0.0, 0.005, 0.1, 0.9),
        chooseValue(0.0, 0.0, 3.0, 1e4, 1e30),
        chooseValue(1, 4),
        chooseValue(0, 100, 900, 1000, 1000),
        1000,
        random.nextInt(4) > 0 ? createOptimisticHistory() : null,
        random.nextInt(4) > 0 ? hints : null);
  }

  /** Returns a history in which no light member has gained anything. */
  private OmittedKeyStatistics createOptimisticHistory() {
    OmittedKeyStatistics gains = new OmittedKeyStatistics();
    for (Reduction reduction : reductions) {
      for (int count = 0; count < OmittedKeyStatistics.MIN_SAMPLE_COUNT; count++) {
        if (reduction instanceof Reduction.TopMembers ranking) {
          gains.addSample(new OmittedKeyStatistics.Key(ranking, OmittedKeyStatistics.MAX_PHASE), 0);
        }
      }
    }
    return gains;
  }

  private AggregationPlan createAggregation() {
    List<Integer> groupColumns =
        chooseValue(
            List.of(),
            List.of(NUMBER_GROUP),
            List.of(TEXT_GROUP),
            List.of(NUMBER_GROUP, TEXT_GROUP),
            List.of(KEY));
    List<Integer> memberColumns =
        chooseValue(
            List.of(), List.of(KEY), List.of(KEY), List.of(TEXT_GROUP, KEY), List.of(VALUE));
    List<Measure> measures = new ArrayList<>();
    for (int count = chooseValue(memberColumns.size() == 1 ? 0 : 1, 1, 1, 1, 2, 3);
        count > 0;
        count--) {
      Measure.Kind kind = random.nextBoolean() ? Measure.Kind.SUM : chooseValue(KINDS);
      measures.add(
          new Measure(
              kind,
              kind == Measure.Kind.COUNT ? chooseValue(null, VALUE, TEXT_GROUP) : (Integer) VALUE));
    }
    boolean partitionLocal = groupColumns.contains(KEY) || memberColumns.contains(KEY);
    if (memberColumns.isEmpty()) {
      reductions.add(OperatorFixtures.ALL_KEYS);
    } else if (memberColumns.size() == 1) {
      reductions.add(new Reduction.DistinctCount(0, partitionLocal));
    }
    if (!memberColumns.isEmpty() && partitionLocal && !measures.isEmpty()) {
      for (int count = chooseValue(1, 1, 2); count > 0; count--) {
        reductions.add(
            new Reduction.TopMembers(
                0, random.nextInt(measures.size()), random.nextInt(3) > 0, chooseValue(1, 3, 20)));
      }
    } else if (!memberColumns.isEmpty() && !measures.isEmpty()) {
      reductions.add(new Reduction.MergedTopMembers(0, 0, groupCount % 2 == 0, 1 + valueMode));
    }
    return new AggregationPlan(
        chooseValue(null, null, FLAG), groupColumns, memberColumns, measures);
  }

  private List<List<Object>> createRows(int rowCount) {
    List<List<Object>> rows = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      int keyIndex = random.nextInt(keyCount);
      long key = keyIndex * 0x9E3779B97F4A7C15L;
      // One row in ten is in another group than its key's usual one.
      int group = random.nextInt(10) == 0 ? random.nextInt(groupCount) : keyIndex % groupCount;
      rows.add(
          Arrays.asList(
              hasTextKeys ? formatKey(keyIndex, key) : (Object) key,
              NUMBERS.get(group),
              TEXTS.get(random.nextInt(4) == 0 ? random.nextInt(TEXTS.size()) : group),
              0L,
              random.nextDouble() < nullShare ? null : (Object) createValue(),
              chooseValue(1L, 1L, 0L, null)));
    }
    return rows;
  }

  /** Keys have varying lengths, or one length and a few varying bytes at any position. */
  private String formatKey(int keyIndex, long key) {
    return textKeyLength < 6
        ? TEXTS.get(keyIndex % TEXTS.size()) + Long.toHexString(key >>> keyIndex % 40)
        : "_".repeat(keyIndex % (textKeyLength - 3))
            + "%04d".formatted(keyIndex)
            + "_".repeat(textKeyLength - 4 - keyIndex % (textKeyLength - 3));
  }

  private long createValue() {
    long heavyTailed = (long) (600 * Math.exp(1.5 * random.nextGaussian()));
    return switch (valueMode) {
      case 0 -> random.nextInt(-1, 3);
      case 1 -> heavyTailed;
      case 2 -> -heavyTailed;
      case 3 -> heavyTailed - 700;
      case 4 -> chooseValue(Long.MAX_VALUE, Long.MIN_VALUE, random.nextLong(), 1L);
      case 5 -> random.nextLong() >> random.nextInt(Long.SIZE);
      default -> random.nextBoolean() ? heavyTailed : -heavyTailed;
    };
  }

  @SafeVarargs
  private <T> T chooseValue(T... values) {
    return values[random.nextInt(values.length)];
  }
}
