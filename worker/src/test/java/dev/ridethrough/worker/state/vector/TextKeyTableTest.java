package dev.ridethrough.worker.state.vector;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.PackedChunks;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.plan.ColumnType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TextKeyTableTest {
  private static final int MAX_LENGTH = 70;

  /** A candidate comes from a hash, so a wrong one is too rare for a random test to find. */
  @Test
  void rejectsACandidateThatDiffersInAnyByteOrInItsLength() {
    for (int length = 0; length <= MAX_LENGTH; length++) {
      String key = "a".repeat(length);
      List<String> probes = listVariants(length);
      probes.addAll(List.of(key + "a", key + "\0", key));
      for (List<String> keys : List.of(List.of(key), List.of(key, key + "other length"))) {
        int[] ids = new int[probes.size()];

        createRows(keys).rejectDifferentColumns(createRows(probes), ids);

        assertThat(IntStream.range(0, ids.length).filter(row -> ids[row] != KeyTable.ABSENT))
            .as("length=%d keyCount=%d", length, keys.size())
            .containsExactly(ids.length - 1);
      }
    }
  }

  @Test
  void findsAKeyWhateverTheOtherRowsOfItsBatch() {
    List<String> keys = new ArrayList<>(List.of(""));
    IntStream.rangeClosed(1, MAX_LENGTH).forEach(length -> keys.addAll(listVariants(length)));
    KeyTable table = new KeyTable(createRows(List.of()));
    assertThat(table.resolveKeys(createRows(keys)))
        .isEqualTo(IntStream.range(0, keys.size()).toArray());

    for (int id = 0; id < keys.size(); id++) {
      assertThat(table.findKeys(createRows(List.of(keys.get(id))))).containsExactly(id);
    }
    int[] hashes = new int[keys.size()];
    table.getKeys().computeHashes(0, hashes.length, hashes);
    assertThat(hashes).doesNotHaveDuplicates();
  }

  private static List<String> listVariants(int length) {
    List<String> variants = new ArrayList<>();
    for (int index = 0; index < length; index++) {
      variants.add("a".repeat(index) + "b" + "a".repeat(length - index - 1));
    }
    return variants;
  }

  private static RowSet createRows(List<String> values) {
    ByteWriter writer = new ByteWriter().writeVarLong(values.size()).writeBoolean(false);
    writer.writeBytes(String.join("", values).getBytes(US_ASCII));
    PackedChunks.writeLongs(
        writer, values.stream().mapToLong(String::length).toArray(), values.size());
    return new RowSet(List.of(ColumnType.of(ColumnType.Kind.VARCHAR)), false)
        .readRows(new ByteReader(writer.toByteArray()), 0);
  }
}
