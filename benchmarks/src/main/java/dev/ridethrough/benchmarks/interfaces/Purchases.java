package dev.ridethrough.benchmarks.interfaces;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/**
 * Purchases that share nothing with the meter generator, and their true results. A few customers
 * buy far more often than the rest, and one row in twenty is a refund.
 *
 * @param hasTextIds whether a customer is an address of 12 to 46 bytes, and not a number
 * @param hotShare the share of the rows that one further customer has
 */
record Purchases(boolean hasTextIds, double hotShare) {
  static final long START_MILLIS = 1_500_000_000_000L;
  static final long PANE_MILLIS = 10_000;
  static final int PANE_COUNT = 6;
  static final int BATCHES_PER_PANE = 150;
  static final int ROWS_PER_BATCH = 20_000;
  static final int RANKING_LIMIT = 10;

  private static final int CUSTOMER_COUNT = 2_000_000;
  private static final int REGION_COUNT = 40;
  private static final List<String> DOMAINS =
      List.of("a.example", "mail.example", "customers.wholesale.example");

  /** One region's result: its number of customers, and the first as {@code id=amount}. */
  record RegionResult(long customerCount, List<String> firstCustomers) {}

  private interface RowConsumer {
    void acceptRow(int customer, int session, long timeMillis, long amount);
  }

  byte[] encodeCsv(int batchIndex) {
    StringBuilder text = new StringBuilder("customer_id,session_id,region_id,ts,amount\n");
    generateRows(
        batchIndex,
        (customer, session, timeMillis, amount) -> {
          text.append(formatId(customer)).append(',').append(session).append(',');
          text.append(findRegion(customer)).append(',').append(timeMillis).append(',');
          text.append(amount).append('\n');
        });
    return text.toString().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the results by region of the window over the panes {@code [firstPane, endPane)}. */
  Map<Long, RegionResult> computeResults(int firstPane, int endPane) {
    long[] sums = new long[CUSTOMER_COUNT + 1];
    boolean[] isPresent = new boolean[sums.length];
    for (int batch = firstPane * BATCHES_PER_PANE; batch < endPane * BATCHES_PER_PANE; batch++) {
      generateRows(
          batch,
          (customer, _, _, amount) -> {
            sums[customer] += amount;
            isPresent[customer] = true;
          });
    }
    Comparator<Integer> order =
        Comparator.<Integer>comparingLong(customer -> -sums[customer])
            .thenComparing(
                hasTextIds ? Comparator.comparing(this::formatId) : Comparator.naturalOrder());
    Map<Long, List<Integer>> customersByRegion = new TreeMap<>();
    for (int customer = 0; customer < sums.length; customer++) {
      if (isPresent[customer]) {
        customersByRegion
            .computeIfAbsent(findRegion(customer), _ -> new ArrayList<>())
            .add(customer);
      }
    }
    Map<Long, RegionResult> results = new TreeMap<>();
    customersByRegion.forEach(
        (region, customers) -> {
          long[] amounts = customers.stream().mapToLong(id -> sums[id]).sorted().toArray();
          long cutOff = amounts[Math.max(0, amounts.length - RANKING_LIMIT)];
          List<String> firstCustomers =
              customers.stream()
                  .filter(customer -> sums[customer] >= cutOff)
                  .sorted(order)
                  .limit(RANKING_LIMIT)
                  .map(customer -> formatId(customer) + "=" + sums[customer])
                  .toList();
          results.put(region, new RegionResult(customers.size(), firstCustomers));
        });
    return results;
  }

  private void generateRows(int batchIndex, RowConsumer consumer) {
    SplittableRandom random = new SplittableRandom(batchIndex);
    long paneStartMillis = START_MILLIS + batchIndex / BATCHES_PER_PANE * PANE_MILLIS;
    long timeMillis =
        paneStartMillis + batchIndex % BATCHES_PER_PANE * PANE_MILLIS / BATCHES_PER_PANE;
    for (int row = 0; row < ROWS_PER_BATCH; row++) {
      double quantile = random.nextDouble();
      int customer =
          random.nextDouble() < hotShare
              ? CUSTOMER_COUNT
              : (int) (quantile * quantile * CUSTOMER_COUNT);
      long amount = 99 + (100L << random.nextInt(10)) * random.nextInt(1, 8);
      consumer.acceptRow(
          customer,
          random.nextInt(Integer.MAX_VALUE),
          timeMillis + row % 50,
          random.nextInt(20) == 0 ? -amount : amount);
    }
  }

  private String formatId(int customer) {
    if (!hasTextIds) {
      return Long.toString(4_000_000_000L + 1_024L * customer);
    }
    return "firstname.last".substring(0, 1 + customer % 11)
        + customer
        + "@"
        + DOMAINS.get(customer % DOMAINS.size());
  }

  /** The regions' sizes differ by a factor of twelve. */
  private static long findRegion(int customer) {
    double quantile = (customer * 0x9E3779B9 >>> 1) / 0x1p31;
    return (long) (quantile * quantile * REGION_COUNT);
  }
}
