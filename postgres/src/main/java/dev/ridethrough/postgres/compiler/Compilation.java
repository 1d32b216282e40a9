package dev.ridethrough.postgres.compiler;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.engine.QueryPlan;
import dev.ridethrough.postgres.engine.ScalarFunction;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.runtime.result.RowCursor;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the compilers of one statement's parts share, and collect for its plan. */
final class Compilation {
  /** A longer constant, repeated in each row of a chunk, counts towards the statement's memory. */
  private static final int MAX_SHORT_TEXT_LENGTH = 1_024;

  private static final long MAX_TOTAL_SQL_LENGTH = 16 << 20;

  /** Each computed input of a CASE in Java repeats its conditions. */
  private static final int MAX_INLINED_RESULT_COUNT = 5;

  final StatementContext context;
  final ZoneId zone;
  final List<Parameter> parameters;
  final Map<Integer, DataType> inferredTypesByNumber = new HashMap<>();
  final Connectives connectives = new Connectives();
  final List<ResultScan> resultScans = new ArrayList<>();

  /** Whether the output may depend on rows whose status it does not show. */
  boolean mayHideStatus;

  /** Whether the engine itself may build or repeat long text, which it does not account for. */
  boolean mayRepeatLongText;

  private final List<QueryPlan.Scan> scans = new ArrayList<>();
  private final List<ScalarFunction.Implementation> functions = new ArrayList<>();

  /** Equal calls must have equal SQL, so that the engine finds them in GROUP BY. */
  private final Map<List<Object>, Integer> numbersByCall = new HashMap<>();

  private final Map<String, JavaCall> inlinableCallsBySql = new HashMap<>();
  private final Map<String, String> namesByAlias = new HashMap<>();
  private int catalogScanNumber;
  private long totalSqlLength;

  Compilation(StatementContext context, List<Parameter> parameters) {
    this.context = context;
    this.zone = context.settings().getZone().normalized();
    this.parameters = parameters;
  }

  /** Returns a new identifier. No name of the client's enters the engine's SQL. */
  String createAlias(String clientName) {
    String alias = Engine.NAME_PREFIX + namesByAlias.size();
    namesByAlias.put(alias, clientName);
    return alias;
  }

  /** Returns the argument with which the engine reads the scan. */
  int addScan(List<Column> columns, Function<BitSet, RowCursor> opener) {
    scans.add(new QueryPlan.Scan(columns, opener));
    return scans.size();
  }

  int getCatalogScanNumber() {
    if (catalogScanNumber == 0) {
      catalogScanNumber =
          addScan(Catalog.DESCRIPTION_COLUMNS, _ -> context.catalog().describeColumns());
    }
    return catalogScanNumber;
  }

  /** Limits the heap that compiling takes. */
  void recordTerm(Term term) {
    mayRepeatLongText |= term.constant() != null && term.sql().length() > MAX_SHORT_TEXT_LENGTH;
    totalSqlLength += term.sql().length();
    if (totalSqlLength > MAX_TOTAL_SQL_LENGTH) {
      throw SqlState.LIMIT_EXCEEDED.createError("the statement's expressions are too large");
    }
  }

  /** The result is NULL if an argument is. Functions of equal {@code identity} must be equal. */
  Term callJava(Object identity, DataType resultType, List<Term> arguments, JavaFunction function) {
    return compileCall(JavaCall.createCall(this, identity, arguments, true, function), resultType);
  }

  Term callJavaWithNulls(
      Object identity, DataType resultType, List<Term> arguments, JavaFunction function) {
    return compileCall(JavaCall.createCall(this, identity, arguments, false, function), resultType);
  }

  /** {@code results} have one type, and one more element than {@code conditions}, for ELSE. */
  Term compileCase(List<Term> conditions, List<Term> results) {
    DataType type = results.getLast().type();
    // Two scans of a repeated subquery could read different rows.
    if (results.size() > MAX_INLINED_RESULT_COUNT
        || conditions.stream().anyMatch(each -> each.sql().contains("SELECT "))
        || results.stream().allMatch(each -> findInlinableCall(each) == null)) {
      return new Term(formatCase(conditions, index -> results.get(index).sql()), type);
    }
    Term choice = new Term(formatCase(conditions, Integer::toString), DataType.INT4);
    return compileCall(JavaCall.createChoice(this, choice, results), type);
  }

  private static String formatCase(List<Term> conditions, IntFunction<String> resultFormatter) {
    StringBuilder sql = new StringBuilder("(CASE");
    for (int index = 0; index < conditions.size(); index++) {
      sql.append(" WHEN ").append(conditions.get(index).sql());
      sql.append(" THEN ").append(resultFormatter.apply(index));
    }
    return sql + " ELSE " + resultFormatter.apply(conditions.size()) + " END)";
  }

  /** Returns the call that computes {@code term}, if another call may include it. */
  @Nullable JavaCall findInlinableCall(Term term) {
    return term.type().hasSortKey() ? inlinableCallsBySql.get(term.sql()) : null;
  }

  /** Returns a constant if the call has no input, unless it fails: it may never be reached. */
  private Term compileCall(JavaCall call, DataType resultType) {
    if (call.inputs().isEmpty()) {
      try {
        return Term.createConstant(computeValue(call, new Object[0]), resultType);
      } catch (PostgresException _) {
        // The engine repeats the call if a row needs it.
      }
    }
    int number =
        addFunction(call, resultType, result -> EngineValues.encodeResult(result, resultType));
    String name =
        ScalarFunction.formatName(
            EngineValues.chooseValueType(resultType),
            resultType.isFixedNumeric() ? resultType.scale() : 0);
    Term term = formatCall(name + "(" + number, resultType, call.inputs());
    if (resultType.hasSortKey() && !resultType.isArray()) {
      inlinableCallsBySql.put(term.sql(), call);
    }
    return term;
  }

  /** Returns a term for each of the {@code parts} of {@code number}. */
  List<Term> splitNumber(Term number, NumericParts parts) {
    JavaCall call = JavaCall.fromArgument(this, number);
    int functionNumber = addFunction(call, parts, value -> parts.splitNumber((BigDecimal) value));
    return IntStream.rangeClosed(0, parts.getScaleIndex())
        .mapToObj(index -> ScalarFunction.PART_NAME + "(" + functionNumber + ", " + index)
        .map(start -> formatCall(start, DataType.createNumeric(0), call.inputs()))
        .toList();
  }

  /** Returns the function's number. {@code encoding} identifies {@code encoder}. */
  private int addFunction(JavaCall call, Object encoding, UnaryOperator<Object> encoder) {
    return numbersByCall.computeIfAbsent(
        List.of(call.identity(), encoding),
        _ -> {
          functions.add(
              values ->
                  computeValue(call, values) instanceof Object result
                      ? encoder.apply(result)
                      : null);
          return functions.size();
        });
  }

  /** Runs {@code work}, and gives Java's errors of range their SQLSTATE. */
  static <T extends @Nullable Object> T translateErrors(Supplier<T> work) {
    try {
      return work.get();
    } catch (ArithmeticException e) {
      throw SqlState.NUMBER_OUT_OF_RANGE.createError(
          "value out of range: %s", String.valueOf(e.getMessage()));
    } catch (DateTimeException e) {
      throw SqlState.TIME_OUT_OF_RANGE.createError(
          "date/time field value out of range: %s", String.valueOf(e.getMessage()));
    }
  }

  QueryPlan createPlan(Relation relation) {
    List<Field> fields = new ArrayList<>();
    List<UnaryOperator<Object>> decoders = new ArrayList<>();
    StringJoiner sql = new StringJoiner(", ", "SELECT ", " FROM (" + relation.sql() + ")");
    for (Relation.Output output : relation.outputs()) {
      Term term = output.term();
      DataType type = term.type();
      if (mayRepeatLongText && (type.base().isText() || type.isArray())) {
        term =
            callJava(
                "identity", type, List.of(new Term(term.sql(), type)), each -> each.getValue(0));
      }
      sql.add(EngineValues.formatExport(term));
      fields.add(new Field(output.name(), type.getWireType()));
      decoders.add(
          value -> Conversions.convertToWire(EngineValues.decodeValue(value, type), type.base()));
    }
    return new QueryPlan(
        sql.toString(), fields, decoders, scans, functions, namesByAlias, this::findWarning);
  }

  private @Nullable String findWarning() {
    if (resultScans.stream().anyMatch(ResultScan::hasPendingWindows)) {
      return "the statement's range has closed windows without a result yet, so its result may be"
          + " incomplete; see exact_until in the job's status";
    }
    boolean isHidden = mayHideStatus || resultScans.size() > 1;
    return resultScans.stream()
            .anyMatch(scan -> scan.hasReadInexactRow() && (isHidden || scan.hasValueCondition()))
        ? "the statement has read approximate or unavailable rows, so its result may be inexact or"
            + " incomplete; see the column status"
        : null;
  }

  private static @Nullable Object computeValue(JavaCall call, @Nullable Object[] inputValues) {
    return Compilation.<@Nullable Object>translateErrors(
        () -> call.evaluator().computeValue(inputValues, 0));
  }

  /** {@code start} is the SQL of the call before its inputs. */
  private static Term formatCall(String start, DataType resultType, List<Term> inputs) {
    StringJoiner call = new StringJoiner(", ", "", ")").add(start);
    inputs.forEach(each -> call.add(EngineValues.formatExport(each)));
    return new Term(EngineValues.formatImport(call.toString(), resultType), resultType);
  }
}
