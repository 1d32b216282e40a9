package dev.ridethrough.formats;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.ColumnType.Kind;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TextFormat;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Parses Kafka messages for a source whose columns a test names. */
final class TestMessages {
  private static final int SCHEMA_ID = 0x01020304;

  private TestMessages() {}

  /** Each column is a name and a type. The first is the key, and the second the event time. */
  static InputSchema createSchema(List<Integer> aggregatedColumns, String... columns) {
    return TestSources.createSchema(
        createSource(new TextFormat(',', "epoch_millis", "+01:00"), columns),
        2,
        10_000,
        aggregatedColumns);
  }

  static SourcePlan createSource(TextFormat format, String... columns) {
    return new SourcePlan(
        "events",
        Stream.of(columns).map(TestMessages::parseColumn).toList(),
        0,
        1,
        0,
        10_000,
        1 << 30,
        format,
        null);
  }

  /** Frames each payload, and places it in the middle of an array. */
  static RowBatch parsePayloads(InputSchema schema, WriterSchema writer, byte[]... payloads) {
    MessageParser parser =
        new MessageParser(
            schema, 0, id -> id.equals(new SchemaId.Numeric(SCHEMA_ID)) ? writer : null);
    for (byte[] payload : payloads) {
      ByteBuffer bytes = ByteBuffer.allocate(payload.length + 9).position(2);
      bytes.put((byte) 0).putInt(SCHEMA_ID).put(payload);
      parser.parseMessage(bytes.array(), 2, bytes.position());
    }
    return parser.buildBatch();
  }

  /** Asserts that every mutation and every prefix of {@code payload} gives exactly one row. */
  static void assertOneRowForEachMutation(InputSchema schema, WriterSchema writer, byte[] payload) {
    Random random = new Random(1);
    byte[][] payloads = new byte[20_000][];
    for (int index = 0; index < payloads.length; index++) {
      byte[] bytes = payload.clone();
      for (int count = random.nextInt(1, 4); count > 0; count--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      payloads[index] = index < payload.length ? Arrays.copyOf(payload, index) : bytes;
    }
    RowBatch batch = parsePayloads(schema, writer, payloads);
    assertThat(batch.getRowCount()).isEqualTo(payloads.length);
    assertThat(batch.getRejectedCount()).isBetween(1, payloads.length - 1);
  }

  private static Column parseColumn(String text) {
    String[] words = text.split(" ");
    Kind kind = Kind.valueOf(words[1]);
    return new Column(
        words[0], kind == Kind.DECIMAL ? new ColumnType(kind, 10, 2) : ColumnType.of(kind));
  }
}
