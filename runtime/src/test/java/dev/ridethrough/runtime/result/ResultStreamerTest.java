package dev.ridethrough.runtime.result;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.ridethrough.core.node.MemoryPool;
import dev.ridethrough.gateway.serving.ErrorCode;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.gateway.serving.ServingException;
import java.io.ByteArrayOutputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ref.WeakReference;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultStreamerTest {
  private final MemoryPool pool = new MemoryPool(100 << 20);
  private final List<WeakReference<byte[]>> loadedRecords = new ArrayList<>();
  private final ResultStreamer streamer =
      new ResultStreamer(pool, result -> index -> loadRecord(result, index));
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private int readableFragmentCount = Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"0,0,0", "3,0,0", "1,1,0", "100000,1,3", "3,10000,128", "3,2,1200000"})
  void writesSameJsonAcrossFragmentsAndSegments(int groupCount, int rowCount, int itemLength)
      throws IOException {
    SampleResult sample = new SampleResult(groupCount, rowCount, itemLength);
    ServedResult result = sample.encodeResult(7);

    writeResult(output, result, Map.of());
    checkOutput(sample.formatJson(7, IntStream.range(0, groupCount)));

    output.reset();
    writeResult(
        output,
        result,
        Map.of(0, List.of(new BigDecimal("1"), new BigDecimal("2"), new BigDecimal("77777"))));
    checkOutput(sample.formatJson(7, IntStream.of(1, 2, 77_777).filter(shop -> shop < groupCount)));
  }

  @Test
  void retainsNoRecordWhileBlockedAndResumesAfterEviction() throws IOException {
    SampleResult sample = new SampleResult(100_000, 1, 3);
    OutputStream blockingOutput =
        new FilterOutputStream(output) {
          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            if (output.size() == 0) {
              writeResult(OutputStream.nullOutputStream(), sample.encodeResult(2), Map.of());
              writeResult(OutputStream.nullOutputStream(), sample.encodeResult(3), Map.of());
              System.gc();
              assertThat(loadedRecords).isNotEmpty().allMatch(record -> record.refersTo(null));
              assertThat(pool.getReservedBytes()).isBetween(10L << 20, pool.getCapacityBytes() / 8);
            }
            output.write(bytes, offset, length);
          }
        };

    writeResult(blockingOutput, sample.encodeResult(1), Map.of());

    checkOutput(sample.formatJson(1, IntStream.range(0, 100_000)));
  }

  @Test
  void rendersCachedVersionOnceWithKeysAndOnceWithout() throws IOException {
    ServedResult result = new SampleResult(10, 20, 3).encodeResult(1);

    writeResult(output, result, Map.of());
    writeResult(output, result, Map.of());
    assertThat(loadedRecords).hasSize(1);

    writeResult(output, result, Map.of(0, List.of(new BigDecimal("1"))));
    writeResult(output, result, Map.of(0, List.of(new BigDecimal("2"))));
    assertThat(loadedRecords).hasSize(2);
  }

  @Test
  void failsWriteWhenLaterFragmentIsUnavailable() {
    ServedResult result = new SampleResult(3, 10_000, 128).encodeResult(1);
    readableFragmentCount = 2;

    assertThatIOException().isThrownBy(() -> writeResult(output, result, Map.of()));
  }

  @ParameterizedTest
  @CsvSource({"20000,1,3", "3,10000,128", "3,2,1200000"})
  void flushesWhitespaceWhileFilterSkipsGroups(int groupCount, int rowCount, int itemLength)
      throws IOException {
    SampleResult sample = new SampleResult(groupCount, rowCount, itemLength);
    List<Integer> flushedSizes = new ArrayList<>();
    OutputStream recordingOutput =
        new FilterOutputStream(output) {
          @Override
          public void flush() {
            flushedSizes.add(output.size());
          }
        };

    writeWithKeepAlives(
        recordingOutput, sample.encodeResult(1), Map.of(0, List.of(new BigDecimal("1"))));

    assertThat(flushedSizes).hasSizeGreaterThan(3).doesNotHaveDuplicates();
    assertThat(ApiJson.MAPPER.readTree(output.toByteArray()))
        .isEqualTo(ApiJson.MAPPER.readTree(sample.formatJson(1, IntStream.of(1))));
  }

  @Test
  void flushesWhitespaceDuringSlowFilteredRead() throws IOException {
    SampleResult sample = new SampleResult(20_000, 1, 3);
    SlowOutput slowOutput = new SlowOutput(output);

    writeResult(slowOutput, sample.encodeResult(1), Map.of(0, List.of(new BigDecimal("1"))));

    assertThat(slowOutput.flushCount).isPositive();
    assertThat(ApiJson.MAPPER.readTree(output.toByteArray()))
        .isEqualTo(ApiJson.MAPPER.readTree(sample.formatJson(1, IntStream.of(1))));
  }

  @Test
  void flushesWhitespaceBetweenSmallResultsOfSlowFilteredPage() throws IOException {
    SampleResult sample = new SampleResult(3, 1, 3);
    List<ServedResult> results = List.of(sample.encodeResult(1), sample.encodeResult(2));
    Map<Integer, List<Object>> keys = Map.of(0, List.of(new BigDecimal("1")));
    SlowOutput slowOutput = new SlowOutput(output);

    streamer.writeResults(slowOutput, results, new KeyFilter(keys));

    String expectedJson =
        "[%s,%s]"
            .formatted(
                sample.formatJson(1, IntStream.of(1)), sample.formatJson(2, IntStream.of(1)));
    assertThat(slowOutput.flushCount).isPositive();
    assertThat(ApiJson.MAPPER.readTree("[" + output.toString(UTF_8) + "]"))
        .isEqualTo(ApiJson.MAPPER.readTree(expectedJson));
  }

  @Test
  void addsNoWhitespaceWithoutFilter() throws IOException {
    SampleResult sample = new SampleResult(20_000, 1, 3);

    writeWithKeepAlives(output, sample.encodeResult(1), Map.of());

    checkOutput(sample.formatJson(1, IntStream.range(0, 20_000)));
  }

  @Test
  void stopsFilteredScanAfterClientDisconnects() {
    ServedResult result = new SampleResult(20_000, 1, 3).encodeResult(1);
    OutputStream disconnectedOutput =
        new FilterOutputStream(output) {
          @Override
          public void flush() throws IOException {
            throw new IOException("Broken pipe");
          }
        };

    assertThatIOException()
        .isThrownBy(
            () ->
                writeWithKeepAlives(
                    disconnectedOutput, result, Map.of(0, List.of(new BigDecimal("1")))));
    assertThat(loadedRecords).hasSize(1);
  }

  @Test
  void rendersOnlyMatchingBlocksOfLargeVersionAndSharesItsIndex() throws IOException {
    SampleResult sample = new SampleResult(20_000, 1, 1_000);
    ServedResult result = sample.encodeResult(1);

    writeResult(output, result, Map.of(0, List.of(new BigDecimal("10000"))));

    checkOutput(sample.formatJson(1, IntStream.of(10_000)));
    assertThat(pool.getReservedBytes()).as("cached bytes of 21 MB of JSON").isLessThan(1 << 20);

    output.reset();
    loadedRecords.clear();
    writeResult(output, result, Map.of(0, List.of(new BigDecimal("15000"))));

    checkOutput(sample.formatJson(1, IntStream.of(15_000)));
    assertThat(loadedRecords).hasSizeBetween(1, 2);
  }

  @ParameterizedTest
  @CsvSource({"128,1,3", "129,1,3", "256,2,3", "9000,1,3", "8192,1,200", "300,40,150"})
  void writesTheGroupsOfAnyFilter(int groupCount, int rowCount, int itemLength) throws IOException {
    SampleResult sample = new SampleResult(groupCount, rowCount, itemLength);
    ServedResult result = sample.encodeResult(1);
    Random random = new Random(groupCount);

    for (int keyCount : new int[] {1, 1, 1, 2, 3, 10, 100, 10_000}) {
      int[] shops = random.ints(keyCount, -1, groupCount + 1).sorted().distinct().toArray();
      output.reset();
      writeResult(
          output,
          result,
          Map.of(0, IntStream.of(shops).<Object>mapToObj(BigDecimal::valueOf).toList()));

      checkOutput(
          sample.formatJson(1, IntStream.of(shops).filter(shop -> shop >= 0 && shop < groupCount)));
    }
  }

  private void writeResult(
      OutputStream target, ServedResult result, Map<Integer, List<Object>> keys)
      throws IOException {

    streamer.writeResult(target, result, new KeyFilter(keys));
  }

  private void writeWithKeepAlives(
      OutputStream target, ServedResult result, Map<Integer, List<Object>> keys)
      throws IOException {

    streamer.writeResult(target, result, new KeyFilter(keys), Duration.ZERO);
  }

  /** Its first write takes longer than the keep-alive interval of a read. */
  private static final class SlowOutput extends FilterOutputStream {
    private boolean hasDelayed;
    private int flushCount;

    SlowOutput(OutputStream output) {
      super(output);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      long endNanos = System.nanoTime() + Duration.ofMillis(1_100).toNanos();
      while (!hasDelayed && System.nanoTime() - endNanos < 0) {
        LockSupport.parkNanos(endNanos - System.nanoTime());
      }
      hasDelayed = true;
      out.write(bytes, offset, length);
    }

    @Override
    public void flush() {
      flushCount++;
    }
  }

  private void checkOutput(String expectedJson) {
    assertThat(output.toString(UTF_8).equals(expectedJson)).as("JSON is as expected").isTrue();
  }

  private byte[] loadRecord(ServedResult result, int index) {
    if (index >= readableFragmentCount) {
      throw new ServingException(ErrorCode.UNAVAILABLE, "the version has expired");
    }
    byte[] record = result.records().get(index).clone();
    loadedRecords.add(new WeakReference<>(record));
    return record;
  }
}
