package dev.ridethrough.sql;

import dev.ridethrough.core.plan.AggregationPlan;
import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.ColumnType;
import dev.ridethrough.core.plan.DerivedColumn;
import dev.ridethrough.core.plan.DerivedColumns;
import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.Expression.ColumnReference;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.Lookup;
import dev.ridethrough.core.plan.Measure;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.SourcePlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The derived columns, aggregations and measures of a job. Equal ones are shared by queries. */
final class AggregationCatalog {
  /** What identifies an aggregation. All indexes are log columns. */
  record AggregationKey(
      @Nullable Integer filterIndex, List<Integer> groupIndexes, List<Integer> memberIndexes) {}

  private static final int MAX_DERIVED_NAME_LENGTH = 200;

  private final SourcePlan source;
  private final List<TablePlan> tables;
  private final List<DerivedColumn> derivedColumns = new ArrayList<>();
  private final List<AggregationKey> aggregationKeys = new ArrayList<>();
  private final List<List<Measure>> measures = new ArrayList<>();

  /** The source columns that are log columns. Those that an update has added are not. */
  private final int loggedColumnCount;

  /** The derived columns that no current query reads. Earlier rows lack them, so none is shared. */
  private final BitSet closedColumns = new BitSet();

  /** The aggregations that the query being planned may not share. */
  private final BitSet closedAggregations = new BitSet();

  /** The aggregations that workers run already, and that therefore get no further measure. */
  private final int runningCount;

  /** A query needs a measure that a running aggregation lacks. */
  private static final class MissingMeasureException extends RuntimeException {
    private static final long serialVersionUID = 1;

    final int aggregationIndex;

    MissingMeasureException(int aggregationIndex) {
      super(null, null, false, false);
      this.aggregationIndex = aggregationIndex;
    }
  }

  AggregationCatalog(JobInputs inputs) {
    source = inputs.source();
    tables = inputs.tables();
    loggedColumnCount = source.columns().size();
    runningCount = 0;
  }

  /**
   * Continues the catalog of {@code current}, whose source columns {@code inputs} starts with. A
   * column that only the queries in {@code discardedNames} read is not shared.
   */
  AggregationCatalog(JobInputs inputs, JobPlan current, Set<String> discardedNames) {
    source = inputs.source();
    tables = inputs.tables();
    loggedColumnCount = current.getSubmittedColumnCount();
    runningCount = current.aggregations().size();
    for (DerivedColumn column : current.derivedColumns()) {
      derivedColumns.add(shiftReferences(column, current.source().columns().size()));
    }
    closedColumns.set(0, derivedColumns.size());
    for (AggregationPlan aggregation : current.aggregations()) {
      int index = measures.size();
      aggregationKeys.add(
          new AggregationKey(
              aggregation.filterColumnIndex(),
              aggregation.groupColumnIndexes(),
              aggregation.memberColumnIndexes()));
      measures.add(aggregation.measures());
      if (current.listCurrentQueryIndexes().stream()
          .noneMatch(query -> current.queries().get(query).readsAggregation(index))) {
        closedAggregations.set(index);
      }
    }
    current.listCurrentQueryIndexes().stream()
        .map(current.queries()::get)
        .filter(query -> !discardedNames.contains(query.name()))
        .forEach(query -> closedColumns.andNot(DerivedColumns.findReadColumns(current, query)));
  }

  /** Shares a running aggregation only if that has all the measures that the query needs of it. */
  QueryPlan planQuery(LogicalQuery query, String name, ErrorBudget budget) {
    try {
      QueryPlan plan = new QueryPlanner(query, this).planQuery(name, budget);
      PlanCheck.checkQuery(plan);
      return plan;
    } catch (MissingMeasureException missing) {
      closedAggregations.set(missing.aggregationIndex);
      QueryPlan plan = planQuery(query, name, budget);
      closedAggregations.clear(missing.aggregationIndex);
      return plan;
    }
  }

  int getPartitionKeyIndex() {
    return source.partitionKeyIndex();
  }

  /** Only a partition key that the job file names is required in every record. */
  boolean isNeverNull(int logIndex) {
    return logIndex == source.partitionKeyIndex() && !source.allowsNullKey();
  }

  /** Returns the index of the partition key among an aggregation's group columns, or -1. */
  int findPartitionKey(int aggregationIndex) {
    return aggregationKeys.get(aggregationIndex).groupIndexes.indexOf(source.partitionKeyIndex());
  }

  /**
   * Returns the log column that holds an expression over the source columns. It is computed only
   * for rows that pass the filter, so {@code WHERE b <> 0} protects {@code a / b}.
   */
  int internColumn(Expression expression, @Nullable Integer filterIndex) {
    if (expression instanceof ColumnReference column && column.index() < loggedColumnCount) {
      return column.index();
    }
    String text =
        ExpressionFormatter.formatExpression(
            expression, index -> source.columns().get(index).name(), tables);
    String name =
        text.length() <= MAX_DERIVED_NAME_LENGTH
            ? text
            : text.substring(0, text.offsetByCodePoints(MAX_DERIVED_NAME_LENGTH, -1)) + "...";
    Expression computed =
        Lookup.containsLookup(expression)
            ? storeAddedInputs(expression)
            : guardExpression(expression, filterIndex);
    DerivedColumn column = new DerivedColumn(new Column(name, expression.type()), computed);
    int index = internElement(derivedColumns, closedColumns, column);
    // The file of an update has been checked by itself.
    if (runningCount == 0 && derivedColumns.size() > Limits.MAX_COLUMN_COUNT) {
      throw new QueryException(
          SqlErrorCode.LIMIT_EXCEEDED,
          0,
          "the job computes more than %d expressions".formatted(Limits.MAX_COLUMN_COUNT));
    }
    return loggedColumnCount + index;
  }

  int internAggregation(AggregationKey key) {
    int index = internElement(aggregationKeys, closedAggregations, key);
    if (index == measures.size()) {
      measures.add(new ArrayList<>());
    }
    return index;
  }

  int internMeasure(int aggregationIndex, Measure measure) {
    if (aggregationIndex < runningCount && !measures.get(aggregationIndex).contains(measure)) {
      throw new MissingMeasureException(aggregationIndex);
    }
    return Expressions.internElement(measures.get(aggregationIndex), measure);
  }

  List<DerivedColumn> listDerivedColumns() {
    return List.copyOf(derivedColumns);
  }

  List<AggregationPlan> listAggregations() {
    return IntStream.range(0, measures.size()).mapToObj(this::buildAggregation).toList();
  }

  private AggregationPlan buildAggregation(int index) {
    AggregationKey key = aggregationKeys.get(index);
    return new AggregationPlan(
        key.filterIndex, key.groupIndexes, key.memberIndexes, List.copyOf(measures.get(index)));
  }

  /**
   * The gateway computes an expression without lookups, so only such conditions can guard it. The
   * others protect it through {@link DerivedColumns#findLenientColumns}.
   */
  private Expression guardExpression(Expression expression, @Nullable Integer filterIndex) {
    if (filterIndex == null || expression instanceof ColumnReference) {
      return expression;
    }
    Expression guard = new ColumnReference(toBatchIndex(filterIndex), Expressions.BOOLEAN);
    Expression filter =
        filterIndex < loggedColumnCount
            ? guard
            : derivedColumns.get(filterIndex - loggedColumnCount).expression();
    if (Lookup.containsLookup(filter)) {
      guard =
          Expressions.combineConditions(
              Expressions.listConjuncts(filter).stream()
                  .filter(each -> !Lookup.containsLookup(each))
                  .toList());
    }
    return guard == null ? expression : Expressions.createGuard(guard, expression);
  }

  /** A worker can read a column that an update has added only through a derived column. */
  private Expression storeAddedInputs(Expression expression) {
    return expression.replaceSubtrees(
        subtree ->
            subtree instanceof ColumnReference column
                ? new ColumnReference(toBatchIndex(internColumn(column, null)), column.type())
                : null);
  }

  /** As {@link JobPlan#getBatchColumnIndex}. */
  private int toBatchIndex(int logIndex) {
    return logIndex < loggedColumnCount
        ? logIndex
        : logIndex - loggedColumnCount + source.columns().size();
  }

  /** In a batch, the added source columns precede the derived ones. */
  private DerivedColumn shiftReferences(DerivedColumn column, int previousColumnCount) {
    int addedCount = source.columns().size() - previousColumnCount;
    return new DerivedColumn(
        column.column(),
        column
            .expression()
            .replaceSubtrees(
                subtree ->
                    subtree instanceof ColumnReference(int index, ColumnType type)
                            && index >= previousColumnCount
                        ? new ColumnReference(index + addedCount, type)
                        : null));
  }

  /**
   * Returns the first index of {@code element} that is not closed, after appending it if needed.
   */
  private static <T> int internElement(List<T> elements, BitSet closedIndexes, T element) {
    for (int index = 0; index < elements.size(); index++) {
      if (!closedIndexes.get(index) && elements.get(index).equals(element)) {
        return index;
      }
    }
    elements.add(element);
    return elements.size() - 1;
  }
}
