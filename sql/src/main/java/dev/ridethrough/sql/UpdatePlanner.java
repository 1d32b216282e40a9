package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.Expression;
import dev.ridethrough.core.plan.InputEpoch;
import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobChange.Kind;
import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.core.plan.JobUpdate;
import dev.ridethrough.core.plan.PartitionLayout;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.plan.TablePlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Translates a new job file to an update of a running job. docs/job-file.md describes the rules.
 */
public final class UpdatePlanner {
  private final JobPlan current;
  private final DefinitionValue currentFile;
  private final DefinitionValue file;

  /** The plan that a submission of the file would have. */
  private final JobPlan target;

  private final AggregationCatalog catalog;
  private final List<QueryPlan> queries;
  private final List<Integer> removedIndexes;
  private final List<Integer> discardedIndexes = new ArrayList<>();
  private final List<JobChange> changes = new ArrayList<>();

  private UpdatePlanner(
      JobDefinition currentDefinition,
      JobPlan current,
      JobDefinition definition,
      Set<String> discardedNames) {
    this.current = current;
    currentFile = currentDefinition.root();
    file = JobPlanner.checkRootKeys(definition);
    List<Column> columns = current.source().columns();
    FixedSettings fixed = new FixedSettings(currentFile, file);
    fixed.checkColumns(
        columns, SourceSection.readColumns(file.getChild("source").getChild("columns")));
    target = JobPlanner.createPlan(file, current.layout(), JobInputs.fromPlan(current));
    JobPlanner.checkQueryTexts(file, JobInputs.fromPlan(target));
    fixed.checkSettings(JobPlanner.readStoredSettings(currentFile, current), target);
    catalog = new AggregationCatalog(JobInputs.fromPlan(target), current, discardedNames);
    queries = new ArrayList<>(current.queries());
    removedIndexes = new ArrayList<>(current.listCurrentQueryIndexes());
  }

  /** Plans an update between two job files. */
  public static JobUpdate planUpdate(
      String currentYaml, JobPlan current, String yaml, Set<String> discardedNames) {
    return planUpdate(
        JobDefinition.parseText(currentYaml),
        current,
        JobDefinition.parseText(yaml),
        discardedNames);
  }

  /**
   * Throws {@link JobFileException} if the definition is invalid, or a running job cannot change
   * so.
   *
   * @param discardedNames the queries to delete at once if the file removes or redefines them
   */
  public static JobUpdate planUpdate(
      JobDefinition currentDefinition,
      JobPlan current,
      JobDefinition definition,
      Set<String> discardedNames) {
    return new UpdatePlanner(
            currentDefinition.withRunningPlan(current),
            current,
            definition.withRunningPlan(current),
            discardedNames)
        .planUpdate(definition.sourceText(), new TreeSet<>(discardedNames));
  }

  /**
   * Returns the update that gives a Kafka job of an earlier release the default {@code
   * allowed_lateness}, unless its file has that key. It changes nothing else, such as the parser.
   */
  public static Optional<JobUpdate> planDefaultLateness(String currentYaml, JobPlan current) {
    if (current.source().allowsLateness()) {
      return Optional.empty();
    }
    DefinitionValue source = JobDefinition.parseText(currentYaml).root().getChild("source");
    return Optional.ofNullable(SourceSection.readLateness(source))
        .map(lateness -> current.withSource(current.source().withLateness(lateness)))
        .map(
            plan ->
                new JobUpdate(
                    currentYaml,
                    plan,
                    List.of(),
                    List.of(),
                    SettingChanges.listChanges(current, plan),
                    current.history().epochs().getLast().parserVersion()));
  }

  private JobUpdate planUpdate(String sourceText, Set<String> discardedNames) {
    target.source().columns().stream()
        .skip(current.source().columns().size())
        .forEach(
            column -> addChange(Kind.COLUMN_ADDED, column.name(), null, column.type().toString()));
    target.queries().forEach(query -> planQuery(query, discardedNames.contains(query.name())));
    discardedNames.forEach(this::discardRemovedQuery);
    removedIndexes.stream()
        .filter(index -> !discardedIndexes.contains(index))
        .filter(index -> target.findQueryIndex(queries.get(index).name()) < 0)
        .forEach(index -> addChange(Kind.QUERY_REMOVED, queries.get(index).name(), null, null));

    JobPlan sinkPlan = SinkSection.retainTopics(file, current, target, listRemovedNames());
    PartitionLayout layout =
        LayoutUpdate.planLayout(file.getChild("source"), current.layout(), target);
    changes.addAll(SettingChanges.listChanges(current, sinkPlan.withLayout(layout)));
    JobPlan plan =
        new JobPlan(
            current.name(),
            target
                .source()
                .withKafka(current.source().withUpdatableSettings(target.source()).kafka()),
            catalog.listDerivedColumns(),
            layout,
            target.paneMillis(),
            catalog.listAggregations(),
            List.copyOf(queries),
            target.recovery(),
            target.resultRetentionMillis(),
            sinkPlan.resultSink(),
            current.lifetime(),
            current.history(),
            target.tables(),
            sinkPlan.sinkFormat());
    return new JobUpdate(
        sourceText,
        plan,
        List.copyOf(removedIndexes),
        List.copyOf(discardedIndexes),
        List.copyOf(changes),
        InputEpoch.CURRENT_PARSER_VERSION);
  }

  /** Returns the queries that the file lacks, and whose results are not discarded. */
  private List<String> listRemovedNames() {
    return Stream.concat(removedIndexes.stream(), current.listRemovedQueryIndexes().stream())
        .filter(index -> !discardedIndexes.contains(index))
        .map(index -> queries.get(index).name())
        .filter(name -> target.findQueryIndex(name) < 0)
        .toList();
  }

  private void planQuery(QueryPlan query, boolean mayReplace) {
    String name = query.name();
    int index = current.findQueryIndex(name);
    boolean isRunning = removedIndexes.contains(index);
    LogicalQuery bound = bindQuery(file, name, target.tables());
    boolean hasSameText = isRunning && equalsStoredQuery(bound, name);
    boolean hasUnfoldedLiteral = hasSameText && hasUnfoldedLiteral(queries.get(index), query);
    if (hasSameText && !hasUnfoldedLiteral && !hasOutdatedPlan(queries.get(index), bound)) {
      removedIndexes.remove((Integer) index);
      compareSetting(
          Kind.ERROR_BUDGET,
          name,
          Settings.formatErrorBudget(queries.get(index).errorBudget()),
          Settings.formatErrorBudget(query.errorBudget()));
      queries.set(index, queries.get(index).withErrorBudget(query.errorBudget()));
      return;
    }
    if (isRunning && !mayReplace) {
      changeQuery(
          queries.get(index),
          catalog.planQuery(bound, name, query.errorBudget()),
          hasUnfoldedLiteral);
      return;
    }
    if (index >= 0 && !mayReplace && current.resultSink() != null) {
      throw file.getChild("queries")
          .getChild(name)
          .createError(
              ("a removed query has this name, and the Kafka sink may not have written all its"
                      + " results; use a new name, or delete those results with --discard %1$s"
                      + " (?discard=%1$s)")
                  .formatted(name));
    }
    if (index >= 0) {
      discardQuery(index);
    }
    queries.add(catalog.planQuery(bound, name, query.errorBudget()));
    addChange(Kind.QUERY_ADDED, name, null, null);
  }

  /** Ends {@code running} at the boundary. Readers of its name then get the windows of both. */
  private void changeQuery(QueryPlan running, QueryPlan successor, boolean hasUnfoldedLiteral) {
    String difference =
        hasUnfoldedLiteral
            ? "a literal, in which an earlier release kept a line break"
            : !hasSameColumns(running, successor)
                ? "the names, types or roles of its result columns"
                : null;
    if (difference != null) {
      throw file.getChild("queries")
          .getChild(running.name())
          .createError(
              ("the query differs from the running one, whose results are kept under this name, in"
                      + " %2$s; give it a new name, or delete those results with --discard %1$s"
                      + " (?discard=%1$s)")
                  .formatted(running.name(), difference));
    }
    queries.add(successor);
    addChange(Kind.QUERY_CHANGED, successor.name(), null, null);
    compareSetting(
        Kind.ERROR_BUDGET,
        successor.name(),
        Settings.formatErrorBudget(running.errorBudget()),
        Settings.formatErrorBudget(successor.errorBudget()));
  }

  /** Earlier releases planned a literal with the line break and indentation of the job file. */
  private boolean hasUnfoldedLiteral(QueryPlan runningQuery, QueryPlan targetQuery) {
    return !listMultilineLiterals(target, targetQuery)
        .containsAll(listMultilineLiterals(current, runningQuery));
  }

  private static List<String> listMultilineLiterals(JobPlan plan, QueryPlan query) {
    Stream<Expression> derivedExpressions =
        query.listColumnIndexes(plan.aggregations()).stream()
            .map(column -> column - plan.getSubmittedColumnCount())
            .filter(index -> index >= 0)
            .map(index -> plan.derivedColumns().get(index).expression());
    return Stream.concat(derivedExpressions, query.streamExpressions())
        .flatMap(UpdatePlanner::streamLiteralTexts)
        .filter(text -> text.contains("\n"))
        .toList();
  }

  private static Stream<String> streamLiteralTexts(Expression expression) {
    return switch (expression) {
      case Expression.Literal literal -> Stream.ofNullable(literal.text());
      case Expression.Call call ->
          call.operands().stream().flatMap(UpdatePlanner::streamLiteralTexts);
      case Expression.ColumnReference _ -> Stream.empty();
    };
  }

  /** A name that was discarded before is no error, so that a request can be repeated. */
  private void discardRemovedQuery(String name) {
    int index = current.findQueryIndex(name);
    if (index >= 0 && target.findQueryIndex(name) < 0) {
      discardQuery(index);
    } else if (Stream.concat(
            discardedIndexes.stream(), current.listDiscardedQueryIndexes().stream())
        .noneMatch(discarded -> queries.get(discarded).name().equals(name))) {
      throw file.getChild("queries")
          .createError(
              "cannot discard '%s': the job has no such query that the file removes or redefines"
                  .formatted(name));
    }
  }

  private void discardQuery(int index) {
    discardedIndexes.addAll(current.listDefinitionIndexes(index));
    addChange(Kind.QUERY_DISCARDED, queries.get(index).name(), null, null);
  }

  /**
   * An earlier release may have planned the same text wrongly. The query keeps its plan if the new
   * one has other result columns, or other rules for its time zone.
   */
  private boolean hasOutdatedPlan(QueryPlan running, LogicalQuery bound) {
    QueryPlan planned =
        new AggregationCatalog(JobInputs.fromPlan(target), current, Set.of())
            .planQuery(bound, running.name(), running.errorBudget());
    return !planned.root().equals(running.root())
        && planned.window().equals(running.window())
        && hasSameColumns(running, planned);
  }

  private static boolean hasSameColumns(QueryPlan first, QueryPlan second) {
    return first.resultSchema().equals(second.resultSchema())
        && first.listAggregatedRowColumns().equals(second.listAggregatedRowColumns());
  }

  private boolean equalsStoredQuery(LogicalQuery bound, String name) {
    try {
      return bound.equals(bindQuery(currentFile, name, current.tables()));
    } catch (JobFileException _) {
      // An earlier release accepted the stored text, and the update replaces it.
      return false;
    }
  }

  private LogicalQuery bindQuery(DefinitionValue root, String name, List<TablePlan> tables) {
    return JobPlanner.bindQuery(
        name,
        root.getChild("queries").getChild(name),
        new JobInputs(target.source(), tables),
        bound -> bound);
  }

  private void compareSetting(
      Kind kind, @Nullable String subject, String previousValue, String value) {
    if (!previousValue.equals(value)) {
      addChange(kind, subject, previousValue, value);
    }
  }

  private void addChange(
      Kind kind, @Nullable String subject, @Nullable String previousValue, @Nullable String value) {
    changes.add(new JobChange(kind, subject, previousValue, value, 0));
  }
}
