package dev.ridethrough.cli.load;

import dev.ridethrough.client.ClientException;
import dev.ridethrough.client.EncodedBatch;
import dev.ridethrough.client.RidethroughClient;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.formats.ArrowStreamSplitter;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.MalformedBatchException;
import dev.ridethrough.formats.ParsedText;
import dev.ridethrough.runtime.config.ConfigurationException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Sends files to a table in requests of a few MB. Later rows win, so one request is in flight while
 * the next is read. The load stops before the request with the first invalid row. An empty request
 * ends it.
 */
public final class TableLoader {
  private static final int BATCH_BYTES = 4 << 20;

  /** With its NULLs. Short rows of many columns would otherwise get 413 from a small gateway. */
  private static final int MAX_BATCH_VALUE_COUNT = 2_000_000;

  /**
   * What has been loaded.
   *
   * @param effectiveAt the time from which all of it applies; null for all times
   */
  public record Report(long rowCount, @Nullable String effectiveAt, Set<String> warnings) {}

  private final RidethroughClient client;
  private final String job;
  private final TablePlan table;
  private final boolean deletes;
  private final InputSchema schema;
  private final String producerId = "table-load-" + UUID.randomUUID();
  private final BackgroundTask sender = new BackgroundTask();
  private final ByteArrayOutputStream records = new ByteArrayOutputStream();
  private long nextSequence;

  /** Written by the sender's thread, and read once it has ended. */
  private Report report = new Report(0, null, Set.of());

  public TableLoader(RidethroughClient client, String job, TablePlan table, boolean deletes) {
    this.client = client;
    this.job = job;
    this.table = table;
    this.deletes = deletes;
    schema = InputSchema.fromTable(table, deletes);
  }

  /** Throws {@link ConfigurationException}, which tells how many rows were loaded before. */
  public Report loadFiles(List<InputFile> files) {
    String subject = "table=" + table.name();
    try {
      for (InputFile file : files) {
        subject = file.path().toString();
        try (InputStream input = file.openStream(_ -> {})) {
          readFile(file, input);
          sender.awaitCompletion();
        }
      }
      sendBody(InputFormat.NDJSON, new byte[0], true);
      sender.awaitCompletion();
    } catch (IOException | MalformedBatchException | ClientException cause) {
      sender.close();
      String verb = deletes ? "deleted" : "loaded";
      throw new ConfigurationException(
          "%s: %s. %s; it is safe to run the command again"
              .formatted(
                  subject,
                  cause.getMessage(),
                  table.validFromIndex() == null
                      ? String.format(
                          Locale.ROOT, "%,d rows before it were %s", report.rowCount, verb)
                      : "The rows of this table are %s all together or not at all".formatted(verb)),
          cause);
    }
    return report;
  }

  private void readFile(InputFile file, InputStream input) throws IOException {
    if (file.format() == InputFormat.ARROW) {
      for (ArrowStreamSplitter splitter = new ArrowStreamSplitter(input, BATCH_BYTES);
          splitter.hasNextPart(); ) {
        sendBody(InputFormat.ARROW, splitter.readPart(), false);
      }
    } else {
      new TextFile(file.format()).readRecords(input);
    }
  }

  private void sendBody(InputFormat format, byte[] body, boolean isLast) {
    EncodedBatch batch =
        new EncodedBatch(producerId, nextSequence++, null, format.getMediaType(), body);
    sender.startTask(
        () -> {
          JsonNode reply = client.loadTablePart(job, table.name(), batch, deletes, isLast);
          Set<String> warnings = new TreeSet<>(report.warnings);
          reply.path("warnings").forEach(warning -> warnings.add(warning.asString()));
          report =
              new Report(
                  report.rowCount + reply.path("accepted").asLong(),
                  reply.hasNonNull("effective_at") ? reply.path("effective_at").asString() : null,
                  warnings);
        });
  }

  /** Divides one text file into requests. */
  private final class TextFile implements RecordSink {
    private final InputFormat format;
    private final TextRecordReader reader =
        new TextRecordReader(schema.source(), this::checkText, 0, this);
    private int valueCount;

    TextFile(InputFormat format) {
      this.format = format;
    }

    void readRecords(InputStream input) throws IOException {
      if (format == InputFormat.JSON) {
        reader.readJson(input);
      } else {
        reader.readLines(input, format);
      }
      sendRecords();
    }

    @Override
    public void acceptRecord(FileRecord record, @Nullable String error, RowBatch batch, int row) {
      if (error != null) {
        throw new MalformedBatchException("line %d is invalid: %s".formatted(record.line(), error));
      }
      if (records.size() == 0) {
        records.writeBytes(reader.getHeader());
      }
      records.write(record.bytes(), record.textOffset(), record.textLength());
      records.write('\n');
      valueCount += schema.source().columns().size();
      if (records.size() >= BATCH_BYTES || valueCount >= MAX_BATCH_VALUE_COUNT) {
        sendRecords();
      }
    }

    private RecordValidator.CheckedText checkText(InputFormat chunkFormat, byte[] chunk) {
      ParsedText text = BatchParser.parseText(chunkFormat, chunk, schema);
      return new RecordValidator.CheckedText(text, List.of(text.batch()));
    }

    private void sendRecords() {
      if (records.size() > 0) {
        sendBody(
            format == InputFormat.CSV ? InputFormat.CSV : InputFormat.NDJSON,
            records.toByteArray(),
            false);
        records.reset();
        valueCount = 0;
      }
    }
  }
}
