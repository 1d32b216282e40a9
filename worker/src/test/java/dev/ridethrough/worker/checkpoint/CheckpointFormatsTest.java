package dev.ridethrough.worker.checkpoint;

import static dev.ridethrough.worker.state.operator.OperatorFixtures.KEY;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.TEXT_GROUP;
import static dev.ridethrough.worker.state.operator.OperatorFixtures.VALUE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.ridethrough.core.checkpoint.StoredObject;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.worker.checkpoint.CheckpointIndex.Part;
import dev.ridethrough.worker.state.operator.AggregationState;
import dev.ridethrough.worker.state.operator.OperatorFixtures;
import dev.ridethrough.worker.state.operator.ReducedTable;
import dev.ridethrough.worker.state.partition.StoredRows;
import dev.ridethrough.worker.state.segment.Segment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** A checkpoint is the only copy of its input, so every later release must decode these samples. */
final class CheckpointFormatsTest {
  private static final Path DIRECTORY = Path.of("src/test/resources/stored-formats");

  private static final JobPlan PLAN =
      OperatorFixtures.createPlan(
          new AggregationPlan(
              null,
              List.of(TEXT_GROUP),
              List.of(KEY),
              List.of(OperatorFixtures.SUM, new Measure(Measure.Kind.MIN, VALUE))),
          1);

  private static final CheckpointIndex INDEX =
      new CheckpointIndex(
          48,
          List.of(new Part(TimeRanges.of(0, 1_000), 12, new StoredObject(90_000, 300_000, -1))),
          List.of(new Part(TimeRanges.of(1_000, 2_000), 48, null)),
          new Part(TimeRanges.of(2_000, 2_500), 48, new StoredObject(2_507, 12, Long.MAX_VALUE)),
          2_502,
          new StoredObject(2_900, 7, 0),
          Map.of(1_000L, 1_500L, 2_000L, -1L));

  @Test
  void decodesIndexOfVersion1() throws IOException {
    assertThat(CheckpointIndex.decodeIndex(readSample("index"))).isEqualTo(INDEX);
  }

  @Test
  void decodesPartOfVersion1IntoADictionaryWithOtherKeys() throws IOException {
    AggregationState expectedState = new AggregationState(PLAN, 0, 0);
    List<StoredRows> expected = createRows(expectedState);
    AggregationState state = new AggregationState(PLAN, 0, 0);
    createSegment(state, 250, 400);

    PartCodec.verifyRows(state.getSchema(), readSample("part"));
    List<StoredRows> decoded = PartCodec.decodeRows(state, readSample("part"));

    assertThat(decoded).hasSameSizeAs(expected);
    for (int index = 0; index < expected.size(); index++) {
      assertThat(decoded.get(index).startMillis()).isEqualTo(expected.get(index).startMillis());
      assertThat(decoded.get(index).position()).isEqualTo(expected.get(index).position());
      assertThat(reduceRows(state, decoded.get(index)))
          .containsExactlyInAnyOrderElementsOf(reduceRows(expectedState, expected.get(index)));
    }
  }

  @Test
  void refusesToEncodeApproximateState() {
    AggregationState state = new AggregationState(PLAN, 0, 0);
    Segment approximate = new Segment(state, createSegment(state, 0, 10).getSlots(), false, false);

    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                PartCodec.encodeRows(state, List.of(new StoredRows(0, null, List.of(approximate)))))
        .withMessageContaining("exact=false");
  }

  @Test
  @EnabledIfSystemProperty(named = "samples.version", matches = "v\\d+")
  void writesSamples() throws IOException {
    Path directory =
        Files.createDirectories(DIRECTORY.resolve(System.getProperty("samples.version")));
    AggregationState state = new AggregationState(PLAN, 0, 0);
    Files.write(directory.resolve("checkpoint-index.bin"), INDEX.encodeIndex());
    Files.write(
        directory.resolve("checkpoint-part.bin"), PartCodec.encodeRows(state, createRows(state)));
  }

  /** Returns a sum with all keys, a dense segment with some, and a sparse one. */
  private static List<StoredRows> createRows(AggregationState state) {
    return List.of(
        new StoredRows(0, null, List.of(createSegment(state, 0, 300), createSegment(state, 0, 9))),
        new StoredRows(1_000, null, List.of(createSegment(state, 100, 200))),
        new StoredRows(500, new LatePosition(1_999, 3), List.of(createSegment(state, 298, 300))));
  }

  /** Has NULL groups and values, and sums beyond 64 bits. */
  private static Segment createSegment(AggregationState state, long fromKey, long toKey) {
    List<List<Object>> rows =
        LongStream.range(fromKey, toKey)
            .mapToObj(
                key ->
                    Arrays.<Object>asList(
                        key * 0x9E3779B97F4A7C15L,
                        0L,
                        key % 5 == 0 ? null : "Zürich " + key % 7,
                        0L,
                        key % 11 == 0 ? null : (Object) (key == 1 ? Long.MAX_VALUE : 50 - key),
                        1L))
            .toList();
    return OperatorFixtures.createSegment(state, OperatorFixtures.encodeBlocks(PLAN, rows));
  }

  private static List<ReducedTable.Row> reduceRows(AggregationState state, StoredRows rows) {
    return OperatorFixtures.reduceSegments(
            PLAN,
            state,
            new Reduction.TopMembers(0, 0, true, 1_000),
            rows.segments().toArray(Segment[]::new))
        .rows();
  }

  private static byte[] readSample(String name) throws IOException {
    return Files.readAllBytes(DIRECTORY.resolve("v1/checkpoint-" + name + ".bin"));
  }
}
