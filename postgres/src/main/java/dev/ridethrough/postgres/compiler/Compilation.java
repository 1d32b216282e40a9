package dev.ridethrough.postgres.compiler;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.postgres.engine.Catalog;
import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.engine.QueryPlan;
import dev.ridethrough.postgres.engine.ScalarFunction;
import dev.ridethrough.postgres.engine.ScalarFunction.ValueType;
import dev.ridethrough.postgres.engine.StatementContext;
import dev.ridethrough.postgres.type.Field;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.runtime.result.RowCursor;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the compilers of one statement's parts share, and collect for its plan. */
final class Compilation {
  /** A longer constant, repeated in each row of a chunk, counts towards the statement's memory. */
  private static final int MAX_SHORT_TEXT_LENGTH = 1_024;

  private static final long MAX_TOTAL_SQL_LENGTH = 16 << 20;

  /** Equal calls must have equal SQL, so that the engine finds them in GROUP BY. */
  private record CallKey(Object identity, DataType resultType, List<Object> arguments) {}

  final StatementContext context;
  final ZoneId zone;
  final List<Parameter> parameters;
  final Map<Integer, DataType> inferredTypesByNumber = new HashMap<>();
  final List<ResultScan> resultScans = new ArrayList<>();

  /** Whether the output may depend on rows whose status it does not show. */
  boolean mayHideStatus;

  /** Whether the engine itself may build or repeat long text, which it does not account for. */
  boolean mayRepeatLongText;

  private final List<QueryPlan.Scan> scans = new ArrayList<>();
  private final List<ScalarFunction.Implementation> functions = new ArrayList<>();
  private final Map<CallKey, Integer> numbersByCall = new HashMap<>();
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
  int addScan(List<Column> columns, Supplier<RowCursor> opener) {
    scans.add(new QueryPlan.Scan(columns, opener));
    return scans.size();
  }

  int getCatalogScanNumber() {
    if (catalogScanNumber == 0) {
      catalogScanNumber = addScan(Catalog.DESCRIPTION_COLUMNS, context.catalog()::describeColumns);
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
    return callJavaWithNulls(
        identity,
        resultType,
        arguments,
        values -> {
          for (int index = 0; index < values.countValues(); index++) {
            if (values.findValue(index) == null) {
              return null;
            }
          }
          return function.computeValue(values);
        });
  }

  /** Returns a constant if all arguments are, unless the call fails: it may never be reached. */
  Term callJavaWithNulls(
      Object identity, DataType resultType, List<Term> arguments, JavaFunction function) {
    @Nullable Object[] constants = arguments.stream().map(Term::findValue).toArray();
    int[] variableIndexes =
        IntStream.range(0, arguments.size())
            .filter(index -> arguments.get(index).constant() == null)
            .toArray();
    if (variableIndexes.length == 0) {
      try {
        return Term.createConstant(computeValue(function, constants), resultType);
      } catch (PostgresException _) {
        // The engine repeats the call if a row needs it.
      }
    }
    List<Term> variables = IntStream.of(variableIndexes).mapToObj(arguments::get).toList();
    DataType[] types = variables.stream().map(Term::type).toArray(DataType[]::new);
    CallKey key =
        new CallKey(
            identity,
            resultType,
            arguments.stream()
                .<Object>map(each -> each.constant() == null ? each.type() : each.sql())
                .toList());
    if (numbersByCall.putIfAbsent(key, functions.size() + 1) == null) {
      functions.add(
          engineValues -> {
            @Nullable Object[] values = constants.clone();
            for (int index = 0; index < types.length; index++) {
              values[variableIndexes[index]] =
                  engineValues[index] instanceof Object value
                      ? EngineValues.decodeValue(value, types[index])
                      : null;
            }
            Object result = computeValue(function, values);
            return result == null ? null : EngineValues.encodeResult(result, resultType);
          });
    }
    return formatCall(Objects.requireNonNull(numbersByCall.get(key)), resultType, variables);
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
      ValueType valueType = EngineValues.chooseValueType(type);
      if (mayRepeatLongText && (type.base().isText() || type.isArray())) {
        term =
            callJava(
                "identity", type, List.of(new Term(term.sql(), type)), each -> each.getValue(0));
      }
      sql.add(type.isFixedNumeric() ? term.sql() : EngineValues.formatExport(term, valueType));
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

  private @Nullable Object computeValue(JavaFunction function, @Nullable Object[] values) {
    return Compilation.<@Nullable Object>translateErrors(
        () -> function.computeValue(new Arguments(this, values)));
  }

  private static Term formatCall(int number, DataType resultType, List<Term> variables) {
    List<ValueType> valueTypes =
        variables.stream()
            .map(each -> EngineValues.chooseValueType(each.type()))
            .distinct()
            .toList();
    ValueType argumentType = valueTypes.size() == 1 ? valueTypes.getFirst() : ValueType.VARCHAR;
    StringJoiner call =
        new StringJoiner(
            ", ",
            ScalarFunction.formatName(argumentType, EngineValues.chooseResultType(resultType))
                + "(",
            ")");
    call.add(Integer.toString(number));
    variables.forEach(each -> call.add(EngineValues.formatExport(each, argumentType)));
    return new Term(EngineValues.formatImport(call.toString(), resultType), resultType);
  }
}
