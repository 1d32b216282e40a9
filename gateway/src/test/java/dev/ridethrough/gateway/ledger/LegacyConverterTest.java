package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.control.ControlRecord;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Replays the ledgers of released commits, and compares the state after each entry with the one
 * that the release computed. Never change a trace.
 *
 * <p>A line is {@code P} and the job's submission, {@code S} and a restored snapshot, {@code C} and
 * a snapshot of the current state, or {@code E}, a timestamp, an entry and the expected state.
 */
class LegacyConverterTest {
  private static final Path DIRECTORY =
      Path.of(System.getProperty("ledger.traces", "src/test/resources/legacy-ledger-traces"));

  static List<Path> listTraces() throws IOException {
    try (Stream<Path> files = Files.list(DIRECTORY)) {
      return files.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listTraces")
  void reproducesStateOfReleaseAfterEachEntry(Path trace) throws IOException {
    List<String> lines = readLines(trace);
    JobPlan plan =
        ((ControlRecord.JobSubmitted)
                ControlRecord.decodeRecord(decodeBase64(lines.getFirst().substring(2))))
            .plan();
    // The second replica starts again at every snapshot.
    LedgerReplica[] replicas = {new LedgerReplica(plan), new LedgerReplica(plan)};
    for (int index = 1; index < lines.size(); index++) {
      List<String> fields = List.of(lines.get(index).split(" ", -1));
      switch (fields.getFirst()) {
        case "S" ->
            Arrays.setAll(
                replicas, _ -> LedgerReplica.decodeSnapshot(plan, decodeBase64(fields.get(1))));
        case "C" -> replicas[1] = LedgerReplica.decodeSnapshot(plan, decodeBase64(fields.get(1)));
        default -> {
          var entry = (LedgerRecord.Entry) LedgerCodec.decodeRecord(decodeBase64(fields.get(2)));
          List<String> expected = fields.subList(3, fields.size());
          for (LedgerReplica replica : replicas) {
            assertThat(replica.applyEntry(entry, Long.parseLong(fields.get(1)))).isTrue();
            assertThat(describeState(replica.getState()).subList(0, expected.size()))
                .as("%s:%d", trace, index + 1)
                .isEqualTo(expected);
          }
        }
      }
    }
    assertConversionKeepsPosition(plan, replicas[0]);
  }

  @ParameterizedTest
  @ValueSource(bytes = {3, 4})
  void refusesUnreleasedVersion(byte version) {
    assertThatThrownBy(() -> LedgerCodec.decodeRecord(new byte[] {version, 1}))
        .isInstanceOf(FormatException.class)
        .hasMessageContaining("version=%d, which only unreleased commits wrote", version);
  }

  private static void assertConversionKeepsPosition(JobPlan plan, LedgerReplica replica) {
    LedgerState state = replica.getState();
    long closingMillis = state.getClosingMillis();
    long admittedFromMillis = state.getAdmittedFromMillis();
    long timeMillis = state.getTime().getAppendTimeMillis();

    replica.applyEntry(createEmptyEntry(LedgerCodec.VERSION, 1, timeMillis), timeMillis);

    assertThat(state.getClosingMillis()).isEqualTo(closingMillis);
    assertThat(state.getAdmittedFromMillis()).isEqualTo(admittedFromMillis);
    byte[] snapshot = replica.encodeSnapshot();
    LedgerReplica restored = LedgerReplica.decodeSnapshot(plan, snapshot);
    assertThat(describeState(restored.getState())).isEqualTo(describeState(state));
    assertThat(restored.getPolicy().proposeCommands(timeMillis + 60_000))
        .isEqualTo(replica.getPolicy().proposeCommands(timeMillis + 60_000));
    assertThat(restored.applyEntry(createEmptyEntry(5, 2, timeMillis), timeMillis)).isFalse();
  }

  private static LedgerRecord.Entry createEmptyEntry(int version, long sequence, long timeMillis) {
    return new LedgerRecord.Entry(
        version, 0, sequence, timeMillis, false, LatePosition.ZERO, List.of());
  }

  /** Traces of version 1 have only the first three values. */
  private static List<String> describeState(LedgerState state) {
    ByteWriter manifests = new ByteWriter();
    state.getManifests().writeTo(manifests);
    return Stream.of(
            state.getClosingMillis(),
            state.getClosedMillis(),
            state.getWatermark().isLive(),
            state.getPosition().timeMillis(),
            state.getPosition().step(),
            state.getSealedPosition().timeMillis(),
            state.getAdmittedFromMillis(),
            state.getFinalMillis(),
            Arrays.hashCode(manifests.toByteArray()))
        .map(Object::toString)
        .toList();
  }

  private static List<String> readLines(Path trace) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(trace))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8).lines().toList();
    }
  }

  private static byte[] decodeBase64(String text) {
    return Base64.getDecoder().decode(text);
  }
}
