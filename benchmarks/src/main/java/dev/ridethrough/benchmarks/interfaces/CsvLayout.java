package dev.ridethrough.benchmarks.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.generator.BatchFormat;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.generator.ReadingSchema;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.zip.GZIPOutputStream;

/** How a CSV file holds a job's readings. */
enum CsvLayout {
  /** As the generator encodes them, nearly in order of event time. */
  PLAIN {
    @Override
    Path writeFile(CheckedJob job, Path directory) throws IOException {
      return Files.write(directory.resolve("readings.csv"), listLines(job));
    }
  },

  /** Gzipped and in random order, with a byte-order mark, CRLF, quotes and trailing blank lines. */
  EXPORTED {
    @Override
    Path writeFile(CheckedJob job, Path directory) throws IOException {
      List<String> lines = listLines(job);
      Collections.shuffle(lines.subList(1, lines.size()), new Random(1));
      Path file = directory.resolve("readings.csv.gz");
      try (Writer writer =
          new OutputStreamWriter(
              new GZIPOutputStream(Files.newOutputStream(file), 1 << 16), UTF_8)) {
        writer.write('\uFEFF');
        for (String line : lines) {
          writer.write('"' + line.replace(",", "\",\"") + "\"\r\n");
        }
        writer.write("\r\n\r\n");
      }
      return file;
    }
  };

  abstract Path writeFile(CheckedJob job, Path directory) throws IOException;

  /** Returns the header, then the readings. */
  static List<String> listLines(CheckedJob job) {
    List<String> lines = new ArrayList<>();
    ReadingBatch batch = new ReadingBatch();
    for (int index = 0; index < job.countBatches(); index++) {
      byte[] text =
          BatchFormat.CSV.encodeBatch(job.fillBatch(index, batch), ReadingSchema.INTEGER_IDS);
      new String(text, UTF_8).lines().skip(index == 0 ? 0 : 1).forEach(lines::add);
    }
    return lines;
  }
}
