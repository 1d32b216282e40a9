package dev.ridethrough.cli.load;

import dev.ridethrough.core.block.Rejection;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.JsonEnvelope;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.formats.ParsedText;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;

/** Divides a text file into records in bounded memory, with the parser that gateways use. */
final class TextRecordReader {
  private static final int CHUNK_BYTES = 4 << 20;

  /** The parser decides where a record ends from fewer bytes after it than this. */
  private static final int LOOKAHEAD_BYTES = 512 << 10;

  private static final JsonMapper MAPPER = new JsonMapper();

  private final SourcePlan source;
  private final BiFunction<InputFormat, byte[], RecordValidator.CheckedText> checker;
  private final int fileIndex;
  private final RecordSink sink;
  private byte[] header = new byte[0];

  /** The line number at {@link #countedPosition} of the current chunk. */
  private long line = 1;

  private int countedPosition;

  TextRecordReader(RecordValidator validator, int fileIndex, RecordSink sink) {
    this(validator.plan().source(), validator::checkText, fileIndex, sink);
  }

  /** {@code checker} parses a chunk with the columns of {@code source}. */
  TextRecordReader(
      SourcePlan source,
      BiFunction<InputFormat, byte[], RecordValidator.CheckedText> checker,
      int fileIndex,
      RecordSink sink) {
    this.source = source;
    this.checker = checker;
    this.fileIndex = fileIndex;
    this.sink = sink;
  }

  /** Returns the CSV header line with a line end, which is empty for other formats. */
  byte[] getHeader() {
    return header;
  }

  /** Reads CSV or NDJSON. Each chunk is the header, the previous chunk's tail, and new bytes. */
  void readLines(InputStream input, InputFormat format) throws IOException {
    byte[] chunk = new byte[CHUNK_BYTES];
    for (int pendingBytes = 0; pendingBytes < CHUNK_BYTES; ) {
      int byteCount = pendingBytes + input.readNBytes(chunk, pendingBytes, CHUNK_BYTES);
      if (byteCount < chunk.length) {
        readChunk(Arrays.copyOf(chunk, byteCount), format, true);
        return;
      }
      int tailStart = readChunk(chunk, format, false);
      pendingBytes = header.length + chunk.length - tailStart;
      byte[] nextChunk = Arrays.copyOf(header, pendingBytes + CHUNK_BYTES);
      System.arraycopy(chunk, tailStart, nextChunk, header.length, chunk.length - tailStart);
      chunk = nextChunk;
      countedPosition = header.length;
    }
    throw new MalformedBatchException(
        "the record at line %d exceeds %d bytes".formatted(line, CHUNK_BYTES));
  }

  /** Reads a sequence of arrays, records or envelopes, and passes each record on as one line. */
  void readJson(InputStream input) {
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    List<Long> lines = new ArrayList<>();
    try (JsonParser parser = MAPPER.createParser(input)) {

      Runnable arrayReader =
          () -> {
            while (parser.nextToken() != JsonToken.END_ARRAY) {
              readJsonRecord(parser, chunk, lines);
            }
          };
      while (parser.nextToken() != null) {
        if (parser.isExpectedStartArrayToken()) {
          arrayReader.run();
        } else if (parser.isExpectedStartObjectToken()
            && source.textFormat().recordsKey() != null) {
          JsonEnvelope.readRecords(parser, source, arrayReader);
        } else {
          readJsonRecord(parser, chunk, lines);
        }
      }
    } catch (JacksonException cause) {
      throw new MalformedBatchException(
          "it is not valid JSON%s: %s"
              .formatted(
                  cause.getLocation() == null ? "" : " at line " + cause.getLocation().getLineNr(),
                  BatchParser.describeJsonError(cause)));
    }
    flushJsonRecords(chunk, lines);
  }

  private void readJsonRecord(JsonParser parser, ByteArrayOutputStream chunk, List<Long> lines) {
    lines.add((long) parser.currentTokenLocation().getLineNr());
    copyValue(parser, chunk);
    if (chunk.size() >= CHUNK_BYTES) {
      flushJsonRecords(chunk, lines);
    }
  }

  /** Passes on the records that are certainly whole, and returns the index of the first other. */
  private int readChunk(byte[] chunk, InputFormat format, boolean isLast) {
    RecordValidator.CheckedText checked = checker.apply(format, chunk);
    ParsedText parsed = checked.text();
    if (header.length == 0 && format == InputFormat.CSV && parsed.headerEnd() > 0) {
      header = Arrays.copyOf(chunk, parsed.headerEnd() + 1);
      header[parsed.headerEnd()] = '\n';
    }
    int rowCount = parsed.batch().getRowCount();
    int wholeCount = rowCount;
    int limit = isLast ? chunk.length : chunk.length - LOOKAHEAD_BYTES;
    while (wholeCount > 0 && parsed.recordEnds().getInt(wholeCount - 1) > limit) {
      wholeCount--;
    }
    emitRecords(
        checked, chunk, wholeCount, row -> countLines(chunk, parsed.recordStarts().getInt(row)));
    int tailStart = wholeCount < rowCount ? parsed.recordStarts().getInt(wholeCount) : limit;
    countLines(chunk, tailStart);
    return tailStart;
  }

  /** Returns the line number at {@code position}, which must not decrease within a chunk. */
  private long countLines(byte[] chunk, int position) {
    for (; countedPosition < position; countedPosition++) {
      byte value = chunk[countedPosition];
      boolean precedesLineFeed =
          value == '\r' && countedPosition + 1 < chunk.length && chunk[countedPosition + 1] == '\n';
      if (value == '\n' || (value == '\r' && !precedesLineFeed)) {
        line++;
      }
    }
    return line;
  }

  /** Copies numbers as text, so that none is reformatted or rounded. */
  private void copyValue(JsonParser parser, ByteArrayOutputStream target) {
    int startSize = target.size();
    try (JsonGenerator generator = MAPPER.createGenerator(target)) {
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getString());
        } else {
          generator.copyCurrentEvent(parser);
        }
        if (target.size() - startSize > CHUNK_BYTES) {
          throw new MalformedBatchException(
              "a record exceeds %d bytes; the file must be an array of flat objects, or the job must set source.json_records_key"
                  .formatted(CHUNK_BYTES));
        }
      } while (!generator.streamWriteContext().inRoot() && parser.nextToken() != null);
    }
    target.write('\n');
  }

  private void flushJsonRecords(ByteArrayOutputStream chunk, List<Long> lines) {
    byte[] bytes = chunk.toByteArray();
    emitRecords(checker.apply(InputFormat.NDJSON, bytes), bytes, lines.size(), lines::get);
    chunk.reset();
    lines.clear();
  }

  /** Spreadsheets save an empty row as separators alone. */
  private boolean isEmptyRow(byte[] bytes, int start, int end) {
    return IntStream.range(start, end)
        .allMatch(index -> bytes[index] == source.textFormat().separator());
  }

  private void emitRecords(
      RecordValidator.CheckedText checked, byte[] bytes, int rowCount, IntToLongFunction lines) {
    ParsedText parsed = checked.text();
    RowBatch current = checked.versions().getFirst();
    Iterator<Rejection> rejections = current.listRejections().iterator();
    for (int row = 0; row < rowCount; row++) {
      int start = parsed.recordStarts().getInt(row);
      int end = parsed.recordEnds().getInt(row);
      String message = current.isRejected(row) ? rejections.next().message() : null;
      RowBatch batch = checked.findVersion(row);
      String error = batch.isRejected(row) ? message : null;
      if (error == null || !isEmptyRow(bytes, start, end)) {
        long timeMillis = batch.getEventTimeMillis(row);
        sink.acceptRecord(
            new FileRecord(
                timeMillis, fileIndex, lines.applyAsLong(row), bytes, start, end - start),
            error,
            batch,
            row);
      }
    }
  }
}
