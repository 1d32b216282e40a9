package dev.ridethrough.formats;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.TextFormat;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.formats.WriterSchema.Document;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A column that a schema lacks below an array, a map or a union is an absent key, as in JSON. */
class NestedColumnAbsenceTest {
  private static final String PHASE =
      "{'type':'record','name':'%1$s_phase','fields':[{'name':'%1$s','type':'long'}]}";

  @ParameterizedTest
  @ValueSource(strings = {"kw", "power"})
  void checksTheItemsOfAnAvroArray(String fieldName) {
    String type = "{'type':'array','items':%s}".formatted(PHASE.formatted(fieldName));

    assertValueOrRejection(parseAvro("phases.0.kw", type, 1, 7, 0), fieldName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kw", "power"})
  void checksTheValuesOfAnAvroMap(String fieldName) {
    String type = "{'type':'map','values':%s}".formatted(PHASE.formatted(fieldName));

    // In zigzag encoding, 49 is the byte of "b", and 23 that of ".".
    assertValueOrRejection(parseAvro("phases.b.kw", type, 1, 1, 49, 7, 0), fieldName);
    assertValueOrRejection(parseAvro("phases.b.b.kw", type, 1, 3, 49, 23, 49, 7, 0), fieldName);
  }

  @Test
  void checksTheSelectedBranchOfAnAvroUnion() {
    String type = "['null',%s,%s]".formatted(PHASE.formatted("kw"), PHASE.formatted("power"));

    assertThat(parseAvro("phases.kw", type, 0).listRejections()).isEmpty();
    assertValueOrRejection(parseAvro("phases.kw", type, 1, 7), "kw");
    assertValueOrRejection(parseAvro("phases.kw", type, 2, 7), "power");
  }

  @ParameterizedTest
  @ValueSource(strings = {"kw", "power"})
  void checksRepeatedAndMapFieldsOfProtobuf(String fieldName) throws Exception {
    String file =
        """
        message_type { name: 'Reading'
          field { name: 'id' number: 1 type: TYPE_INT64 }
          field { name: 'ts' number: 2 type: TYPE_INT64 }
          field { name: 'phases' number: 3 type_name: 'Phase' label: LABEL_REPEATED }
          field { name: 'lines' number: 4 type_name: 'LinesEntry' label: LABEL_REPEATED }
          nested_type { name: 'LinesEntry' options { map_entry: true }
            field { name: 'key' number: 1 type: TYPE_STRING }
            field { name: 'value' number: 2 type_name: 'Phase' } } }
        message_type { name: 'Phase' field { name: '%s' number: 1 type: TYPE_INT64 } }
        """
            .formatted(fieldName);
    byte[] descriptor = TextFormat.parse(file, FileDescriptorProto.class).toByteArray();
    WriterSchema writer =
        WriterSchema.parseProtobuf(
            List.of(new Document("root", Base64.getEncoder().encodeToString(descriptor))));
    // id: 1 ts: 1 phases { 1: 7 } lines { key: 'b' value { 1: 7 } }
    byte[] payload = {0, 8, 1, 16, 1, 26, 2, 8, 7, 34, 7, 10, 1, 'b', 18, 2, 8, 7};

    for (String column : List.of("phases.0.kw", "lines.b.kw")) {
      assertValueOrRejection(
          TestMessages.parsePayloads(createSchema(column), writer, payload), fieldName);
    }
  }

  private static RowBatch parseAvro(String column, String type, long... numbers) {
    String schema =
        "{'type':'record','name':'R','fields':[{'name':'id','type':'long'},"
            + "{'name':'ts','type':'long'},{'name':'phases','type':%s}]}".formatted(type);
    ByteWriter payload = new ByteWriter().writeSignedVarLong(1).writeSignedVarLong(1);
    Arrays.stream(numbers).forEach(payload::writeSignedVarLong);
    return TestMessages.parsePayloads(
        createSchema(column),
        WriterSchema.parseAvro(List.of(new Document("", schema.replace('\'', '"')))),
        payload.toByteArray());
  }

  private static InputSchema createSchema(String column) {
    return TestMessages.createSchema(List.of(2), "id BIGINT", "ts TIMESTAMP", column + " BIGINT");
  }

  private static void assertValueOrRejection(RowBatch batch, String fieldName) {
    if (fieldName.equals("kw")) {
      assertThat(batch.listRejections()).isEmpty();
      assertThat(batch.getColumn(2).getValue(0)).isEqualTo(7L);
    } else {
      assertThat(batch.listRejections()).singleElement().asString().contains("missing", "power");
    }
  }
}
