package dev.ridethrough.cli.load;

import dev.ridethrough.core.block.AddedColumnReader;
import dev.ridethrough.core.block.RowBatch;
import dev.ridethrough.core.expression.DerivedColumnEvaluator;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.BatchParser;
import dev.ridethrough.formats.InputFormat;
import dev.ridethrough.formats.InputSchema;
import dev.ridethrough.formats.ParsedText;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * Checks records with a gateway's code and plan.
 *
 * <p>A dry run applies every check. A load holds back only the text records that no version of the
 * job's columns accepts, and lets the gateway reject the others. So an update removes no record
 * from a batch, which would make it another batch.
 */
record RecordValidator(JobPlan plan, boolean isDryRun) {
  /**
   * The records of a chunk of text.
   *
   * @param text gives the records' positions
   * @param versions the rows under the current columns, then under the earlier ones that matter
   */
  record CheckedText(ParsedText text, List<RowBatch> versions) {
    /** Returns a version in which the row is valid, or else the current one. */
    RowBatch findVersion(int row) {
      for (RowBatch version : versions) {
        if (!version.isRejected(row)) {
          return version;
        }
      }
      return versions.getFirst();
    }
  }

  CheckedText checkText(InputFormat format, byte[] body) {
    ParsedText text = BatchParser.parseText(format, body, InputSchema.fromPlan(plan));
    int columnCount = plan.source().columns().size();
    Function<JobPlan, RowBatch> parser =
        version ->
            version.source().columns().size() == columnCount
                ? text.batch()
                : parseRows(format, body, version);
    List<RowBatch> versions = new ArrayList<>(List.of(checkRows(parser)));
    if (!isDryRun && versions.getFirst().getRejectedCount() > 0) {
      plan.history().epochs().stream()
          .map(InputEpoch::sourceColumnCount)
          .filter(count -> count < columnCount)
          .distinct()
          .map(count -> AddedColumnReader.readRows(plan.selectSourceColumns(count), parser))
          .forEach(versions::add);
    }
    return new CheckedText(text, versions);
  }

  RowBatch checkArrow(byte[] body, long firstRow, int maxRowCount) {
    return checkRows(
        version ->
            BatchParser.parseArrowRows(body, InputSchema.fromPlan(version), firstRow, maxRowCount));
  }

  private RowBatch checkRows(Function<JobPlan, RowBatch> parser) {
    RowBatch rows = AddedColumnReader.readRows(plan, parser);
    if (isDryRun) {
      new DerivedColumnEvaluator(plan).addDerivedColumns(rows);
    }
    return rows;
  }

  private static RowBatch parseRows(InputFormat format, byte[] body, JobPlan version) {
    return BatchParser.parseBatch(format, body, InputSchema.fromPlan(version));
  }
}
