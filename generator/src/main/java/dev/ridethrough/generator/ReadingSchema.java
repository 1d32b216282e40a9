package dev.ridethrough.generator;

import static dev.ridethrough.generator.ReadingColumn.IntegerType.BIGINT;
import static dev.ridethrough.generator.ReadingColumn.IntegerType.INT;
import static dev.ridethrough.generator.ReadingColumn.IntegerType.TIMESTAMP;

import dev.ridethrough.generator.ReadingColumn.DecimalType;
import dev.ridethrough.generator.ReadingColumn.IdType;
import dev.ridethrough.generator.ReadingColumn.IntSource;
import dev.ridethrough.generator.ReadingColumn.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The columns in which readings are sent. The queries' answers are the same in each. */
public enum ReadingSchema {
  INTEGER_IDS,
  STRING_METER_ID,
  /** Three string IDs and five decimals, as a meter data system has. */
  REAL,
  /** No feeder and no district: the table of {@link TopologyWriter} has them. */
  TOPOLOGY;

  static final IdType METER_ID = new IdType("M", 16, true);

  public static ReadingSchema fromStringIds(boolean stringIds) {
    return stringIds ? STRING_METER_ID : INTEGER_IDS;
  }

  /** Returns the number of a feeder or district of {@link #REAL}. */
  public static long parseGroupId(String text) {
    return Long.parseLong(text.substring(text.indexOf('-') + 1));
  }

  /** Returns the entries of a job file's {@code source.columns}. */
  public String formatColumns() {
    return listColumns().stream()
        .map(column -> column.name() + ": " + column.type().formatSql())
        .collect(Collectors.joining(", "));
  }

  List<ReadingColumn> listColumns() {
    Type feederType = this == REAL ? new IdType("FDR-", 5, false) : INT;
    Type districtType = this == REAL ? new IdType("DIST-", 5, false) : INT;
    Type energyType = this == REAL ? new DecimalType(12, 0) : BIGINT;
    List<ReadingColumn> columns = new ArrayList<>();
    columns.add(
        this == INTEGER_IDS || this == TOPOLOGY
            ? new ReadingColumn("meter_id", BIGINT, batch -> batch.meterIds)
            : new ReadingColumn("meter_id", METER_ID, ReadingSchema::computeMeterNumbers));
    if (this != TOPOLOGY) {
      columns.add(new ReadingColumn("feeder_id", feederType, (IntSource) batch -> batch.feederIds));
      columns.add(
          new ReadingColumn("district_id", districtType, (IntSource) batch -> batch.districtIds));
    }
    columns.add(new ReadingColumn("ts", TIMESTAMP, batch -> batch.timesMillis));
    columns.add(new ReadingColumn("energy_wh", energyType, batch -> batch.energiesWh));
    if (this == REAL) {
      columns.add(createMeasurement("reactive_varh", new DecimalType(9, 1), -20_000, 20_000));
      columns.add(createMeasurement("voltage_v", new DecimalType(4, 1), 2_070, 2_530));
      columns.add(createMeasurement("current_a", new DecimalType(6, 2), 0, 10_000));
      columns.add(createMeasurement("power_factor", new DecimalType(4, 3), 600, 1_000));
    }
    return columns;
  }

  private static long[] computeMeterNumbers(ReadingBatch batch) {
    long[] numbers = new long[batch.rowCount];
    Arrays.setAll(numbers, row -> batch.meterIds[row] ^ Long.MIN_VALUE);
    return numbers;
  }

  /** The unscaled values are uniformly distributed, so they compress no better than their range. */
  private static ReadingColumn createMeasurement(
      String name, DecimalType type, long minimum, long maximum) {
    return new ReadingColumn(
        name,
        type,
        batch -> {
          long[] values = new long[batch.rowCount];
          for (int row = 0; row < values.length; row++) {
            long bits = Population.mixBits(batch.meterIds[row] + batch.timesMillis[row] * maximum);
            values[row] = minimum + Math.unsignedMultiplyHigh(bits, maximum - minimum + 1);
          }
          return values;
        });
  }
}
