package dev.ridethrough.runtime.node;

import dev.ridethrough.broker.BrokerLog;
import dev.ridethrough.core.log.ForwardingCursor;
import dev.ridethrough.core.log.InputPosition;
import dev.ridethrough.core.log.LogCursor;
import dev.ridethrough.core.log.LogPartition;
import dev.ridethrough.core.log.LogRecord;
import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.core.node.Transport;
import dev.ridethrough.runtime.config.BrokerPorts;
import io.prometheus.metrics.core.datapoints.CounterDataPoint;
import io.prometheus.metrics.core.metrics.Counter;
import java.util.Locale;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link BrokerLog} that exports the bytes that its cursors return. */
final class MeteredBrokerLog extends BrokerLog {
  private static final Counter FETCHED_BYTES =
      Counter.builder()
          .name("ridethrough_fetched_bytes")
          .help("Bytes of the record values fetched from the log")
          .labelNames("read_class")
          .withoutExemplars()
          .register();

  MeteredBrokerLog(
      NodeConfig config, RandomGenerator random, Transport transport, MemoryPool memory) {
    super(
        BrokerPorts.listTransportAddresses(config.bootstrapServers()),
        config.rack(),
        new SystemClock(),
        random,
        transport,
        memory);
  }

  /** The superclass opens the cursors of ordered topics through this method too. */
  @Override
  public LogCursor openInputCursor(
      LogPartition partition, InputPosition start, ReadClass readClass, int attempt) {
    return meterCursor(super.openInputCursor(partition, start, readClass, attempt), readClass);
  }

  @Override
  public LogCursor openTimestampCursor(LogPartition partition, long timestampMillis, int attempt) {
    return meterCursor(
        super.openTimestampCursor(partition, timestampMillis, attempt), ReadClass.REPLAY);
  }

  private static LogCursor meterCursor(LogCursor cursor, ReadClass readClass) {
    return new MeteredCursor(
        cursor, FETCHED_BYTES.labelValues(readClass.name().toLowerCase(Locale.ROOT)));
  }

  private static final class MeteredCursor extends ForwardingCursor {
    private final CounterDataPoint fetchedBytes;

    MeteredCursor(LogCursor cursor, CounterDataPoint fetchedBytes) {
      super(cursor);
      this.fetchedBytes = fetchedBytes;
    }

    @Override
    public @Nullable LogRecord pollRecord() {
      LogRecord record = super.pollRecord();
      if (record != null) {
        fetchedBytes.inc(record.byteCount());
      }
      return record;
    }
  }
}
