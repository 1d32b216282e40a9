package dev.ridethrough.broker.ordered;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.Log.OffsetRange;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A migration has imported the offsets 10 to 15, and is then repeated with another start. */
class RepeatedImportTest extends OrderedScenario {
  @ParameterizedTest
  @CsvSource({"133,133,133", "16,10,16", "12,10,16", "0,10,16"})
  void discardsEarlierRecordsOnlyBeforeAGap(long offset, long startOffset, long endOffset) {
    startCluster(1, 3);
    createTopic("copy");
    List<LogRecord> records =
        LongStream.range(10, 16).mapToObj(each -> new LogRecord(each, 1, new byte[1])).toList();
    cluster.<Long>awaitCall(callback -> getClient().importRecords("copy", records, callback));

    cluster.<Long>awaitCall(callback -> getClient().importEndOffset("copy", offset, callback));

    assertThat(
            cluster.<OffsetRange>awaitCall(
                callback -> getClient().getOffsetRange("copy", callback)))
        .isEqualTo(new OffsetRange(startOffset, endOffset));
  }
}
