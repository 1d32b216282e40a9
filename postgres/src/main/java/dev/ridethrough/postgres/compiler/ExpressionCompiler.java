package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;

import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.syntax.Query;
import dev.ridethrough.postgres.type.Parameter;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Conversions;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Compiles the expressions of one scope. */
final class ExpressionCompiler {
  private static final Pattern INTEGER = Pattern.compile("-?\\d{1,19}");

  final Comparisons comparisons;

  private final Compilation compilation;
  private final Scope scope;
  private final Casts casts;
  private final WindowCompiler windows;

  /** The terms of GROUP BY that the engine groups by their sort keys. */
  private Set<String> keyedGroupSql = Set.of();

  ExpressionCompiler(
      Compilation compilation, Scope scope, Map<String, Query.Window> windowsByName) {
    this.compilation = compilation;
    this.scope = scope;
    this.casts = new Casts(compilation);
    this.comparisons = new Comparisons(compilation);
    this.windows = new WindowCompiler(compilation, this, windowsByName);
  }

  void setGroupKeys(List<Term> keys) {
    keyedGroupSql =
        keys.stream()
            .filter(key -> key.type().hasSortKey())
            .map(Term::sql)
            .collect(Collectors.toSet());
  }

  /** Returns a term that may stand outside an aggregate, if it is a key of GROUP BY. */
  Term resolveGroupKey(Term term) {
    return term.constant() == null && keyedGroupSql.contains(term.sql())
        ? Term.formatTerm(term.type(), "any_value(%s)", term)
        : term;
  }

  List<Term> compileList(List<Expression> expressions) {
    return expressions.stream().map(this::compileExpression).toList();
  }

  Term compileCondition(Expression expression, String construct) {
    return casts.coerceTerm(compileExpression(expression), BOOL, construct);
  }

  Term compileExpression(Expression expression) {
    compilation.context.cancellation().checkCancellation();
    Term term =
        switch (expression) {
          case Expression.Literal literal -> compileLiteral(literal);
          case Expression.Parameter(int number) -> compileParameter(number);
          case Expression.ColumnName column ->
              scope.resolveColumn(column.qualifier(), column.name()).term();
          case Expression.Operator operator -> compileOperator(operator);
          case Expression.Call call -> compileCall(call);
          case Expression.Cast cast -> compileCast(cast);
          case Expression.Case choice -> compileCase(choice);
          case Expression.Subquery subquery -> compileSubquery(subquery);
          case Expression.InList list -> compileInList(list);
          case Expression.ArrayComparison test ->
              comparisons.compareWithArray(
                  compileExpression(test.operand()),
                  test.operator(),
                  test.isAll(),
                  compileExpression(test.array()));
          case Expression.QueryComparison test ->
              comparisons.compareWithQuery(
                  compileRow(test.operand()),
                  test.operator(),
                  test.isAll(),
                  compileQuery(test.query()));
          case Expression.ArrayConstructor array -> compileArray(compileList(array.elements()));
          case Expression.FieldSelection field
              when compileExpression(field.operand()).type().equals(SystemFunctions.INDEX_ENTRY) ->
              Term.createConstant(null, DataType.INT4);
          case Expression.FieldSelection _, Expression.Row _, Expression.Star _ ->
              throw SqlState.NOT_SUPPORTED.createError(
                  "a row as a value is not supported; name its columns");
        };
    compilation.recordTerm(term);
    return resolveGroupKey(term);
  }

  private static Term compileLiteral(Expression.Literal literal) {
    String text = literal.text();
    return switch (literal.kind()) {
      case NULL -> Term.createUntyped(null, 0);
      case STRING -> Term.createUntyped(text, 0);
      case BOOLEAN -> Term.createConstant(text.equals("true"), BOOL);
      case NUMERIC -> {
        int bitCount =
            INTEGER.matcher(text).matches() ? new BigInteger(text).bitLength() : Long.SIZE;
        DataType type =
            bitCount < Integer.SIZE
                ? DataType.INT4
                : bitCount < Long.SIZE ? DataType.INT8 : DataType.NUMERIC;
        yield Term.createConstant(
            Conversions.convertValue(text, PostgresType.TEXT, type.base(), ZoneOffset.UTC), type);
      }
    };
  }

  private Term compileParameter(int number) {
    if (number < 1 || number > compilation.parameters.size()) {
      throw SqlState.PARAMETER_NOT_FOUND.createError("there is no parameter $%d", number);
    }
    Parameter parameter = compilation.parameters.get(number - 1);
    Term term = Term.createUntyped(parameter.text(), number);
    DataType type = compilation.inferredTypesByNumber.get(number);
    if (parameter.type() instanceof PostgresType base) {
      type =
          parameter.isArray() ? DataType.fromBase(base).createArrayType() : DataType.fromBase(base);
    }
    return type == null ? term : casts.convertTerm(term, type);
  }

  private Term compileOperator(Expression.Operator operator) {
    String name = operator.name();
    Expression first = operator.operands().getFirst();
    if (Comparisons.OPERATORS.contains(name) || name.equals("is distinct from")) {
      return comparisons.compareRows(
          name, compileRow(first), compileRow(operator.operands().getLast()));
    }
    String keyword = name.toUpperCase(Locale.ROOT);
    return switch (name) {
      case "and", "or" ->
          compilation.connectives.compileOperands(
              keyword, operator.operands(), each -> compileCondition(each, keyword));
      case "not" -> Term.formatTerm(BOOL, "NOT %s", compileCondition(first, keyword));
      case "is null" -> Term.formatTerm(BOOL, "%s IS NULL", compileExpression(first));
      case "is unknown" -> Term.formatTerm(BOOL, "%s IS NULL", compileCondition(first, keyword));
      case "is true", "is false" ->
          Term.formatTerm(BOOL, "%s " + keyword, compileCondition(first, keyword));
      default -> compileFunction(name, compileList(operator.operands()));
    };
  }

  private List<Term> compileRow(Expression expression) {
    return compileList(
        expression instanceof Expression.Row row ? row.elements() : List.of(expression));
  }

  private Term compileInList(Expression.InList list) {
    if (!(list.operand() instanceof Expression.Row)) {
      return comparisons.compareWithList(
          compileExpression(list.operand()), compileList(list.elements()));
    }
    List<Term> operands = compileRow(list.operand());
    return Comparisons.joinTerms(
        "OR",
        list.elements().stream()
            .map(each -> comparisons.compareRows("=", operands, compileRow(each)))
            .toList());
  }

  private Term compileFunction(String name, List<Term> arguments) {
    compilation.connectives.recordCall(name, arguments);
    Term term = new GenericFunctions(compilation, casts, comparisons).findCall(name, arguments);
    term = term == null ? new SystemFunctions(compilation).findCall(name, arguments) : term;
    return term == null ? FunctionTable.FUNCTIONS.compileCall(compilation, name, arguments) : term;
  }

  private Term compileCall(Expression.Call call) {
    String name = call.name();
    boolean isAggregate = Aggregate.NAMES.contains(name);
    if (!isAggregate && !Aggregate.WINDOW_NAMES.contains(name)) {
      List<Term> arguments = compileList(call.arguments());
      if (call.hasAggregateClause()) {
        throw FunctionTable.createLookupError(name, arguments);
      }
      if (name.equals("grouping")) {
        return new Term(
            "CAST(grouping(" + Term.joinSql(arguments) + ") AS INTEGER)", DataType.INT4);
      }
      if (name.equals("age") && arguments.size() == 1) {
        Term today =
            casts.convertTerm(
                compileFunction("current_date", List.of()), arguments.getFirst().type());
        return compileFunction(name, List.of(today, arguments.getFirst()));
      }
      return compileFunction(name, arguments);
    }
    boolean hasModifier = call.isDistinct() || !call.order().isEmpty();
    if (call.isWithinGroup() != Aggregate.ORDERED_SET_NAMES.contains(name)
        || (call.isWithinGroup() && call.order().size() != 1)
        || (call.window() == null ? !isAggregate : hasModifier)) {
      throw SqlState.NOT_SUPPORTED.createError(
          "function %s is not supported with this use of DISTINCT, ORDER BY, WITHIN GROUP and OVER",
          name);
    }
    compilation.mayHideStatus = true;
    Set<String> outerGroupSql = keyedGroupSql;
    keyedGroupSql = call.window() == null ? Set.of() : outerGroupSql;
    List<Term> arguments = new ArrayList<>(compileList(call.arguments()));
    List<Term> keys = compileList(call.order().stream().map(Query.SortKey::expression).toList());
    Term filter = call.filter() == null ? null : compileCondition(call.filter(), "FILTER");
    String suffix =
        (filter == null ? "" : " FILTER (WHERE " + filter.sql() + ")")
            + (call.window() == null ? "" : windows.compileWindow(call.window()));
    if (filter != null && !call.isDistinct()) {
      // The engine also evaluates the arguments for the rows that the filter rejects.
      arguments.replaceAll(
          each ->
              each.constant() == null
                  ? compilation.compileCase(
                      List.of(filter), List.of(each, Term.createConstant(null, each.type())))
                  : each);
    }
    keyedGroupSql = outerGroupSql;
    if (call.isWithinGroup()) {
      arguments.addAll(keys);
    }
    return new Aggregate(
            compilation, call, arguments, WindowCompiler.formatOrder(call.order(), keys), suffix)
        .compileCall();
  }

  /** The cast of an array's constructor applies to each element. */
  private Term compileCast(Expression.Cast cast) {
    if (!(cast.isArray()
        && cast.operand() instanceof Expression.ArrayConstructor(List<Expression> elements))) {
      Term operand = compileExpression(cast.operand());
      Term result = casts.compileCast(operand, cast);
      compilation.connectives.recordCast(operand, result);
      return result;
    }
    Expression.Cast elementCast =
        new Expression.Cast(Expression.NULL, cast.typeName(), cast.modifiers(), false);
    return elements.isEmpty()
        ? casts.compileCast(Term.createUntyped("{}", 0), cast)
        : compileArray(
            compileList(elements).stream()
                .map(each -> casts.compileCast(each, elementCast))
                .toList());
  }

  private Term compileArray(List<Term> elements) {
    if (elements.isEmpty()) {
      throw SqlState.TYPE_MISMATCH.createError("cannot determine type of empty array");
    }
    List<Term> terms = casts.unifyTerms(elements, "ARRAY");
    return compilation.callJavaWithNulls(
        "array",
        terms.getFirst().type().createArrayType(),
        terms,
        each ->
            IntStream.range(0, each.countValues())
                .<@Nullable Object>mapToObj(each::findValue)
                .toList());
  }

  /** The type of ELSE takes precedence. */
  private Term compileCase(Expression.Case choice) {
    List<Term> conditions =
        choice.conditions().stream().map(each -> compileCondition(each, "CASE")).toList();
    List<Term> results = new ArrayList<>(compileList(choice.results()));
    results.addFirst(compileExpression(choice.defaultResult()));
    List<Term> unified = new ArrayList<>(casts.unifyTerms(results, "CASE"));
    unified.addLast(unified.removeFirst());
    return compilation.compileCase(conditions, unified);
  }

  private Term compileSubquery(Expression.Subquery subquery) {
    Relation query = compileQuery(subquery.query());
    if (subquery.kind() == Expression.Subquery.Kind.EXISTS) {
      return new Term("(EXISTS (" + query.sql() + "))", BOOL);
    }
    if (query.outputs().size() != 1) {
      throw SqlState.SYNTAX_ERROR.createError("subquery must return only one column");
    }
    DataType type = query.listTerms().getFirst().type();
    if (subquery.kind() == Expression.Subquery.Kind.SCALAR) {
      return new Term("(" + query.sql() + ")", type);
    }
    compilation.mayRepeatLongText = true;
    return new Term("ARRAY(" + query.sql() + ")", type.createArrayType());
  }

  private Relation compileQuery(Query query) {
    compilation.mayHideStatus = true;
    return new QueryCompiler(compilation).compileQuery(query, scope);
  }
}
