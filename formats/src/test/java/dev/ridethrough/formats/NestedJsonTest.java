package dev.ridethrough.formats;

import static dev.ridethrough.formats.TestSources.listValidRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class NestedJsonTest {
  private static final InputSchema SCHEMA =
      TestMessages.createSchema(
          List.of(), "m.id BIGINT", "ts TIMESTAMP", "m.phases.1.kw INT", "tags.0 VARCHAR");

  private static final List<String> RECORDS =
      List.of(
          "{'m':{'id':1,'phases':[{'kw':2},{'kw':3}]},'ts':4,'tags':['a','b']}",
          "{'ts':4,'x':{'y':[1,[2]],'id':9},'tags':['a'], 'm': {'phases': [null, {'v':0,'kw':3}],"
              + " 'id': 1} }",
          "{'m.id':1,'ts':4,'m':{'phases.1':{'kw':3},'empty':{}},'tags':{'0':'a'}}",
          "{'m':{'id':1,'phases':[{'kw':2}]},'ts':4,'tags':null}");

  @Test
  void readsObjectsAndArraysByPath() {
    List<Object> fullRow = List.of(1L, 4L, 3L, "a");
    assertThat(parseLines(RECORDS))
        .containsExactly(fullRow, fullRow, fullRow, Arrays.asList(1L, 4L, null, null));
  }

  /** A tab after the brace is whitespace that only Jackson handles. */
  @Property(seed = "1", tries = 10_000)
  void fastPathAgreesWithJacksonOnMutatedRecords(@ForAll long seed) {
    Random random = new Random(seed);
    List<String> records = Stream.generate(() -> mutateRecord(random)).limit(6).toList();

    assertThat(parseLines(records))
        .isEqualTo(parseLines(records.stream().map(line -> "{\t" + line.substring(1)).toList()));
  }

  private static String mutateRecord(Random random) {
    StringBuilder record = new StringBuilder(RECORDS.get(random.nextInt(RECORDS.size())));
    for (int count = random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(1, record.length());
      String symbol = String.valueOf("{}[],:' 01m".charAt(random.nextInt(11)));
      record.replace(index, index + random.nextInt(2), random.nextBoolean() ? symbol : "");
    }
    return record.toString();
  }

  private static List<List<Object>> parseLines(List<String> records) {
    byte[] body = String.join("\n", records).replace('\'', '"').getBytes(UTF_8);
    return listValidRows(BatchParser.parseBatch(InputFormat.NDJSON, body, SCHEMA));
  }
}
