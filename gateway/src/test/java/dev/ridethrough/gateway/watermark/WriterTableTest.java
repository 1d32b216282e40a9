package dev.ridethrough.gateway.watermark;

import static org.assertj.core.api.Assertions.assertThat;

import dev.ridethrough.core.time.LatePosition;
import dev.ridethrough.gateway.entry.LedgerCodec;
import dev.ridethrough.gateway.entry.LedgerRecord;
import dev.ridethrough.gateway.entry.LedgerTime;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriterTableTest {
  private final LedgerTime time = new LedgerTime();
  private final WriterTable writers = new WriterTable(time);
  private long appendTimeMillis;

  @Test
  void detectsCopyOfEntryAfterItsWriterWasPausedForAnHour() {
    LedgerRecord.Entry entry = applyEntry(LedgerCodec.VERSION, 1);
    applyEntriesForHour(LedgerCodec.VERSION);

    assertThat(writers.isDuplicate(entry)).isTrue();
    assertThat(writers.isAdmitting(1)).isFalse();
  }

  @Test
  void removesIdleWriterForEntriesOfVersion6() {
    LedgerRecord.Entry entry = applyEntry(6, 1);
    applyEntriesForHour(6);

    assertThat(writers.isDuplicate(entry)).isFalse();
  }

  @Test
  void removesOldestOfTooManyIdleWriters() {
    LedgerRecord.Entry oldest = applyEntry(LedgerCodec.VERSION, 1_000);
    LedgerRecord.Entry next = applyEntry(LedgerCodec.VERSION, 999);
    for (long writerId = 1; writerId <= 255; writerId++) {
      applyEntry(LedgerCodec.VERSION, writerId);
    }
    applyEntriesForHour(LedgerCodec.VERSION);

    assertThat(writers.isDuplicate(oldest)).isFalse();
    assertThat(writers.isDuplicate(next)).isTrue();
  }

  private void applyEntriesForHour(int version) {
    while (time.getActiveMillis() < 3_600_000) {
      applyEntry(version, 0);
    }
  }

  private LedgerRecord.Entry applyEntry(int version, long writerId) {
    appendTimeMillis += 500;
    time.advanceTime(appendTimeMillis);
    var entry =
        new LedgerRecord.Entry(
            version,
            writerId,
            appendTimeMillis,
            appendTimeMillis,
            true,
            LatePosition.ZERO,
            List.of());
    writers.applyEntry(entry, LatePosition.ZERO, LatePosition.ZERO);
    return entry;
  }
}
