package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregateCall;
import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnLineage;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.LatenessPlan;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.PlanNode;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.Reduction;
import dev.ridethrough.core.plan.ResultSchema;
import dev.ridethrough.core.plan.SortKey;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import dev.ridethrough.core.plan.WindowSpec;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writes a plan's operators as text, in the order in which records pass them. */
public final class PlanExplainer {
  private final JobPlan plan;
  private final List<Column> logColumns;
  private final StringBuilder text = new StringBuilder();

  private final ColumnNames columnNames = new ColumnNames();

  /** Names each column of a node by the SQL text that computes it. */
  private final class ColumnNames implements ColumnLineage<String> {
    @Override
    public String describeKey(PlanNode.Exchange exchange, int keyIndex) {
      AggregationPlan aggregation =
          plan.aggregations().get(exchange.reduction().aggregationIndex());
      return getColumnName(
          Stream.concat(
                  aggregation.groupColumnIndexes().stream(),
                  aggregation.memberColumnIndexes().stream())
              .toList()
              .get(keyIndex));
    }

    @Override
    public String describeValue(PlanNode.Exchange exchange, int valueIndex) {
      return formatValue(exchange.reduction(), valueIndex);
    }

    @Override
    public String describeGeneratedColumn(String name) {
      return name;
    }

    @Override
    public String describeCall(AggregateCall call, List<String> inputColumns) {
      return "%s(%s%s)"
          .formatted(
              call.kind(),
              describeExpression(call.arguments().getFirst(), inputColumns),
              call.fraction() == null ? "" : ", " + call.fraction());
    }

    @Override
    public String describeRankedValue(String firstSortKey) {
      return "ranked_value";
    }

    @Override
    public String describeExpression(Expression expression, List<String> inputColumns) {
      return ExpressionFormatter.formatExpression(expression, inputColumns::get, plan.tables());
    }
  }

  private PlanExplainer(JobPlan plan) {
    this.plan = plan;
    this.logColumns = plan.listLogColumns();
  }

  /** Returns lines of text, each with its line break. */
  public static String explainPlan(JobPlan plan) {
    PlanExplainer explainer = new PlanExplainer(plan);
    explainer.explainSource();
    plan.tables().stream().filter(table -> !table.removed()).forEach(explainer::explainTable);
    for (int index = 0; index < plan.aggregations().size(); index++) {
      explainer.explainAggregation(index);
    }
    plan.queries().forEach(explainer::explainQuery);
    return explainer.text.toString();
  }

  private void explainSource() {
    SourcePlan source = plan.source();
    text.append("Job ").append(plan.name()).append('\n');
    addProperty("backup", Settings.formatChoice(plan.recovery().backupMode()));
    addProperty("pane", Settings.formatMillis(plan.paneMillis()));
    addProperty("merge", "at most %d inputs per merger".formatted(plan.layout().mergeFanIn()));
    if (plan.resultSink() != null) {
      addProperty(
          "sink",
          "Kafka topic "
              + Objects.toString(plan.resultSink().queryTopics(), plan.resultSink().topic())
              + switch (plan.sinkFormat()) {
                case WINDOWS -> "";
                case ROWS -> ", one message for each row";
                case FINAL_ROWS -> ", one message for each final row";
              });
    }
    addHeading("Source " + source.name());
    if (source.kafka() != null) {
      addProperty("input", "Kafka topic " + source.kafka().topic());
    }
    addProperty(
        "columns", joinItems(source.columns(), column -> column.name() + " " + column.type()));
    addProperty(
        "event time",
        "%s, watermark delay %s"
            .formatted(
                getColumnName(source.eventTimeIndex()),
                Settings.formatMillis(source.watermarkDelayMillis())));
    LatenessPlan lateness = source.lateness();
    if (lateness != null) {
      addProperty(
          "lateness",
          "%s, revisions every %s"
              .formatted(
                  Settings.formatMillis(lateness.allowedMillis()),
                  Settings.formatMillis(lateness.revisionIntervalMillis())));
    }
    plan.derivedColumns().forEach(derived -> addProperty("compute", derived.column().name()));
    addProperty(
        "partition",
        "by %s into %d partitions, stored in %d log partitions"
            .formatted(
                getColumnName(source.partitionKeyIndex()),
                plan.layout().partitionCount(),
                plan.layout().logPartitionCount()));
  }

  private void explainTable(TablePlan table) {
    addHeading("Table " + table.name());
    addProperty("input", table.kafka() == null ? "" : "Kafka topic " + table.kafka().topic());
    addProperty(
        "columns", joinItems(table.columns(), column -> column.name() + " " + column.type()));
    addProperty("key", table.getKeyColumn().name());
    addProperty(
        "valid from",
        table.validFromIndex() == null ? "" : table.columns().get(table.validFromIndex()).name());
    addProperty(
        "stored", table.partitioned() ? "partitioned like the source" : "copied to every worker");
  }

  private void explainAggregation(int index) {
    AggregationPlan aggregation = plan.aggregations().get(index);
    addHeading("Aggregation %d <- %s".formatted(index, plan.source().name()));
    if (aggregation.filterColumnIndex() != null) {
      addProperty("filter", getColumnName(aggregation.filterColumnIndex()));
    }
    addProperty("group", joinItems(aggregation.groupColumnIndexes(), this::getColumnName));
    addProperty("member", joinItems(aggregation.memberColumnIndexes(), this::getColumnName));
    addProperty("measures", joinItems(aggregation.measures(), this::formatMeasure));
  }

  private void explainQuery(QueryPlan query) {

    addHeading(
        "Query %s <- %s"
            .formatted(
                query.name(),
                joinItems(
                    query.listReductions(),
                    reduction -> "aggregation " + reduction.aggregationIndex())));
    addProperty("window", formatWindow(query.window()));
    List<PlanNode.Exchange> localExchanges =
        query.listReductions().stream()
            .flatMap(
                reduction ->
                    reduction instanceof Reduction.LocalTable local
                        ? local.plan().listNodes(PlanNode.Exchange.class).stream()
                        : Stream.empty())
            .toList();
    query.root().streamAllNodes().forEach(node -> explainNode(node, localExchanges));
    ResultSchema schema = query.resultSchema();
    List<String> outputs = columnNames.describeColumns(query.root());
    addProperty("key", formatColumns(schema.keyColumns(), outputs));
    addProperty(
        "row",
        formatColumns(
            schema.rowColumns(), outputs.subList(schema.keyColumns().size(), outputs.size())));
    addProperty("budget", formatBudget(query.errorBudget()));
  }

  private void explainNode(PlanNode node, List<PlanNode.Exchange> localExchanges) {
    switch (node) {
      case PlanNode.Exchange exchange ->
          addProperty(
              localExchanges.contains(exchange) ? "read" : "merge",
              formatReduction(exchange.reduction()));
      case PlanNode.Filter filter ->
          addProperty("having", formatExpression(filter.predicate(), filter.input()));
      case PlanNode.TopN topN ->
          addProperty(
              "rank",
              "first %d by %s"
                  .formatted(
                      topN.limit(),
                      joinItems(topN.sortKeys(), key -> formatSortKey(key, topN.input()))));
      case PlanNode.AggregateScan _,
          PlanNode.TopCandidates _,
          PlanNode.OneToOneJoin _,
          PlanNode.WindowBounds _,
          PlanNode.Project _ -> {}
      case PlanNode.Aggregate aggregate -> {
        List<String> columns = columnNames.describeColumns(aggregate);
        int keyCount = aggregate.keys().size();
        addProperty(
            "aggregate",
            "%s by %s"
                .formatted(
                    aggregate.calls().isEmpty()
                        ? "one row"
                        : String.join(", ", columns.subList(keyCount + 1, columns.size())),
                    joinItems(
                        aggregate.groupingSets(),
                        set -> "(" + joinItems(set, columns::get) + ")")));
      }
      case PlanNode.Join join ->
          addProperty("join", join.type() + " on " + formatExpression(join.condition(), join));
      case PlanNode.Union union ->
          addProperty("union", "of %d inputs".formatted(union.inputs().size()));
    }
  }

  private String formatReduction(Reduction reduction) {
    return switch (reduction) {
      case Reduction.AllKeys _ -> "every key of each partition";
      case Reduction.LocalTable local ->
          "each partition's %s of the steps since the last read"
              .formatted(local.combinesGroups() ? "groups" : "rows");
      case Reduction.DistinctCount distinct ->
          (distinct.partitionLocal()
                  ? "each partition's "
                  : "the member sets of all partitions, for ")
              + formatValue(distinct, 0);
      case Reduction.TopMembers top ->
          "each partition's first %d members by %s"
              .formatted(top.limit(), formatValue(top, top.measureIndex()));
      case Reduction.MergedTopMembers top ->
          "the members of all partitions, for the first %d by %s"
              .formatted(top.limit(), formatValue(top, top.measureIndex()));
    };
  }

  private static String formatColumns(List<Column> columns, List<String> values) {
    return joinItems(
        IntStream.range(0, columns.size()).boxed().toList(),
        index -> {
          Column column = columns.get(index);
          String value = values.get(index);
          return column.name()
              + " "
              + column.type()
              + (value.equals(column.name()) ? "" : " = " + value);
        });
  }

  private String formatSortKey(SortKey key, PlanNode input) {
    return formatExpression(key.expression(), input) + (key.descending() ? " DESC" : " ASC");
  }

  private String formatExpression(Expression expression, PlanNode input) {
    return columnNames.describeExpression(expression, columnNames.describeColumns(input));
  }

  private String formatValue(Reduction reduction, int valueIndex) {
    AggregationPlan aggregation = plan.aggregations().get(reduction.aggregationIndex());
    return reduction instanceof Reduction.DistinctCount
        ? "COUNT(DISTINCT %s)"
            .formatted(getColumnName(aggregation.memberColumnIndexes().getFirst()))
        : formatMeasure(aggregation.measures().get(valueIndex));
  }

  private String formatMeasure(Measure measure) {
    Integer columnIndex = measure.columnIndex();
    return "%s(%s)"
        .formatted(measure.kind(), columnIndex == null ? "*" : getColumnName(columnIndex));
  }

  private static String formatWindow(WindowSpec window) {
    String size = Settings.formatMillis(window.sizeMillis());
    String shape =
        window.sizeMillis() == window.slideMillis()
            ? "tumbling, " + size
            : "%s, %s every %s"
                .formatted(window.formatKind(), size, Settings.formatMillis(window.slideMillis()));
    return shape
        + (window.getOffsetMillis() == 0
            ? ""
            : " with offset " + Settings.formatMillis(window.getOffsetMillis()))
        + (window.getTimeZone() == null ? "" : " in " + window.getTimeZone());
  }

  private static String formatBudget(ErrorBudget budget) {
    return budget.allowsError()
        ? "relative %s%%, absolute %s"
            .formatted(
                budget.relative().movePointRight(2).toPlainString(),
                budget.absolute().toPlainString())
        : "exact results only";
  }

  private String getColumnName(int logColumnIndex) {
    return logColumns.get(logColumnIndex).name();
  }

  private static <T> String joinItems(List<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining(", "));
  }

  private void addHeading(String heading) {
    text.append('\n').append(heading).append('\n');
  }

  private void addProperty(String name, String value) {
    if (!value.isEmpty()) {
      text.append("  %-12s%s\n".formatted(name, value));
    }
  }
}
