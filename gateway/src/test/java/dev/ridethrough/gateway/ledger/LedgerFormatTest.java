package dev.ridethrough.gateway.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.core.time.TimeRange;
import dev.ridethrough.core.time.TimeRanges;
import dev.ridethrough.gateway.batch.AcceptedRange;
import dev.ridethrough.gateway.batch.BlockRanges;
import dev.ridethrough.gateway.batch.CommittedSourceOffset;
import dev.ridethrough.gateway.batch.EventTimeSummary;
import dev.ridethrough.gateway.batch.ProducerHeaders;
import dev.ridethrough.gateway.batch.ProducerKey;
import dev.ridethrough.gateway.batch.RejectedCodec;
import dev.ridethrough.gateway.batch.RejectedRecord;
import dev.ridethrough.gateway.entry.EndpointRole;
import dev.ridethrough.gateway.entry.Format1SourceOffset;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerCommand;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.LegacyCommand;
import dev.ridethrough.gateway.entry.LoadSummary;
import dev.ridethrough.gateway.entry.SourceReset;
import dev.ridethrough.gateway.entry.TableCommit;
import dev.ridethrough.gateway.entry.TableFailure;
import dev.ridethrough.gateway.entry.TableKeyLayout;
import dev.ridethrough.gateway.entry.TableTopic;
import dev.ridethrough.gateway.entry.TopicIdentity;
import dev.ridethrough.gateway.entry.TopicRanges;
import it.unimi.dsi.fastutil.longs.LongList;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Samples of versions 1, 6 and 7, which later releases must still read. */
class LedgerFormatTest {
  private static final long TIME_MILLIS = 1_700_000_000_000L;
  private static final String ENTRY_SAMPLE =
      "0101fbffffffffffffff0380a0abfef96201f08195ffbc31070101f7ffffffffffffff904e9fdbe6"
          + "80c3ceffff7f0180d095ffbc31909e96ffbc310181d095ffbc31040203010170010700010201610301"
          + "620480a0abfef9620606000000000000000701010163050102010304017400";
  private static final String REJECTED_SAMPLE =
      "01" + "010170010700" + "0104626164210300020178" + "0004000000";

  private static final LedgerRecord.Entry ENTRY =
      new LedgerRecord.Entry(
          1,
          -5,
          3,
          TIME_MILLIS,
          true,
          LatePosition.fromTime(TIME_MILLIS - 10_000),
          List.of(
              new LedgerCommand.Commit(
                  -9L,
                  new AcceptedRange(10_000, TIME_MILLIS + 60_000),
                  TimeRanges.of(TIME_MILLIS, TIME_MILLIS + 10_000),
                  new EventTimeSummary(TIME_MILLIS - 1, TIME_MILLIS, TIME_MILLIS + 1, -2),
                  new ProducerHeaders("p", 7L, null),
                  true,
                  new BlockRanges(),
                  0,
                  0,
                  null,
                  null),
              new LedgerCommand.RenewProducer(new ProducerKey("a")),
              new LedgerCommand.DeleteProducer(new ProducerKey("b")),
              new LedgerCommand.ForceClose(TIME_MILLIS),
              new LedgerCommand.RemoveWriter(6),
              new LedgerCommand.SetEndpointError(EndpointRole.SINK, "c"),
              new LegacyCommand.UpdateSource(
                  new Format1SourceOffset(
                      1, 2, "t", null, List.of(new Format1SourceOffset.OffsetRange(3, 4))))));

  @Test
  void readsTheEntrySample() {
    assertThat(LedgerCodec.decodeRecord(HexFormat.of().parseHex(ENTRY_SAMPLE))).isEqualTo(ENTRY);
  }

  /** Has the new commands of version 6 that the samples of whole logs lack. */
  @Test
  void readsTheEntrySampleOfVersion6() {
    var topic = new TopicRanges(new TopicIdentity("c", "t"), List.of(new TopicRanges.Range(3, 4)));
    var load = new LoadSummary("p", new TimeRange(5, 6), LongList.of(7), LongList.of(8));
    List<LedgerCommand> commands =
        List.of(
            new LedgerCommand.ResetSource(new SourceReset(-1, 2, topic, "g")),
            new LedgerCommand.RegisterLoad(9, load),
            new LedgerCommand.DeferExpiry(),
            new LedgerCommand.FollowClock(TIME_MILLIS, 10));
    var expected = new LedgerRecord.Entry(6, -5, 3, TIME_MILLIS, true, LatePosition.ZERO, commands);
    String sample =
        "0601fbffffffffffffff0380a0abfef9620100041bffffffffffffffff0201016301740103040101"
            + "672109017005060107000000000000000108000000000000000f0e80d095ffbc310a";

    assertThat(LedgerCodec.decodeRecord(HexFormat.of().parseHex(sample))).isEqualTo(expected);
  }

  @Test
  void readsTheKafkaTableSampleOfVersion6() {
    var topic =
        new TableTopic(
            2,
            new TopicIdentity("c", "t"),
            List.of(new CommittedSourceOffset(0, 4, 7, 0)),
            List.of(5L),
            TableTopic.Stage.LOADING,
            new TableKeyLayout(4, 0, 0, 0, false),
            new TableTopic.InvalidMessages(6, "m"),
            TableFailure.Summary.NONE,
            "l");
    var commit = new TableCommit(9, null, 1, List.of(List.of(3L), List.of()), topic, null);
    List<LedgerCommand> commands =
        List.of(new LedgerCommand.CommitTable(commit), new LedgerCommand.SetTableError(1, "e"));
    var expected = new LedgerRecord.Entry(6, -5, 3, TIME_MILLIS, true, LatePosition.ZERO, commands);
    String sample =
        "0601fbffffffffffffff0380a0abfef962010002300900000000000000000102010300"
            + "010201016301740104010e01050601016d0401016c083201010165";

    assertThat(LedgerCodec.decodeRecord(HexFormat.of().parseHex(sample))).isEqualTo(expected);
  }

  @Test
  void storesATablesFailuresAndLoadsAndTheEpochsOfLookups() {
    var identity = new TopicIdentity("c", "t");
    var failure = new TableFailure(-3, 8, TableFailure.Kind.KEY_LIMIT, 1, 2, "f");
    var topic =
        new TableTopic(
            2,
            identity,
            List.of(CommittedSourceOffset.fromLookup(0, 4, 7)),
            List.of(5L),
            TableTopic.Stage.INCOMPLETE,
            new TableKeyLayout(4, 3, 1, -9, true),
            new TableTopic.InvalidMessages(6, "m"),
            new TableFailure.Summary(List.of(failure), 40, true),
            "r");
    var commit =
        new TableCommit(
            9, null, 1, List.of(List.of(3L)), topic, new TableCommit.Part(-8, 2, false, true));
    var ranges = new TopicRanges(identity, List.of(new TopicRanges.Range(3, 4, 5)));
    List<LedgerCommand> commands =
        List.of(new LedgerCommand.CommitTable(commit), new LedgerCommand.OpenSource(ranges));
    var entry =
        new LedgerRecord.Entry(
            LedgerCodec.VERSION, -5, 3, TIME_MILLIS, true, LatePosition.ZERO, commands);

    String sample =
        "0701fbffffffffffffff0380a0abfef962010002300900000000000000000101010301"
            + "0201016301740100000000000000000409070001050104030111010601016d01fdffffffffffffff08000000000000000201020166280101017201f8ffffffffffffff0200011801016301740103040105";

    assertThat(HexFormat.of().formatHex(LedgerCodec.encodeRecord(entry))).isEqualTo(sample);
    assertThat(LedgerCodec.decodeRecord(HexFormat.of().parseHex(sample))).isEqualTo(entry);
  }

  @Test
  void readsTheRejectedSample() {
    LogRecord record = new LogRecord(0, TIME_MILLIS, HexFormat.of().parseHex(REJECTED_SAMPLE));
    Instant time = Instant.ofEpochMilli(TIME_MILLIS);
    assertThat(RejectedCodec.decodeRecord(record, _ -> true))
        .containsExactly(
            new RejectedRecord(
                time, "p", 7L, 3, null, Rejection.Reason.INVALID, "bad!", "x", false),
            new RejectedRecord(time, "p", 7L, 4, null, Rejection.Reason.LATE, "bad!", "", false));
  }
}
