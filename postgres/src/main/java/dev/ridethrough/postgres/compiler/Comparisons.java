package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;

import dev.ridethrough.postgres.type.Interval;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Texts;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Compiles comparisons, and remembers those with constants, which can limit a scan. */
final class Comparisons {
  static final Set<String> OPERATORS = Set.of("=", "<>", "<", "<=", ">", ">=");

  /** {@code operand operator constant} holds for one of {@code constants}. */
  record Restriction(Term operand, String operator, List<Term> constants) {}

  private final Compilation compilation;
  private final Casts casts;
  private final Map<String, Restriction> restrictionsBySql = new HashMap<>();

  Comparisons(Compilation compilation) {
    this.compilation = compilation;
    this.casts = new Casts(compilation);
  }

  @Nullable Restriction findRestriction(Term condition) {
    return restrictionsBySql.get(condition.sql());
  }

  /** {@code operator} is one of {@link #OPERATORS}, or {@code is distinct from}. */
  Term compareTerms(String operator, Term left, Term right) {
    if (left.type().convertsImplicitly(DataType.TIMESTAMPTZ)
        && right.isUntyped()
        && right.findValue() instanceof String text
        && text.matches("(?i)-?infinity")) {
      // No value is infinite, so only a comparison takes this literal.
      return formatComparison(
          left,
          operator,
          EngineValues.formatLiteral(
              text.startsWith("-") ? Long.MIN_VALUE : Long.MAX_VALUE, left.type()));
    }
    List<Term> operands = casts.alignTerms(List.of(left, right), "the operator " + operator + ":");
    // Without a constant, the engine may use the comparison as the key of a join.
    boolean isInlined =
        OPERATORS.contains(operator)
            && operands.stream().anyMatch(each -> each.constant() != null)
            && operands.stream().anyMatch(each -> compilation.findInlinableCall(each) != null);
    Term result =
        isInlined
            ? compilation.callJava(
                operator,
                BOOL,
                operands,
                each -> testOrder(operator, each.getValue(0), each.getValue(1)))
            : formatComparison(operands.getFirst(), operator, operands.getLast().formatSortKey());
    if (right.constant() != null) {
      addRestriction(result, new Restriction(left, operator, operands.subList(1, 2)));
    } else if (left.constant() != null) {
      String mirrored = operator.replace('<', '#').replace('>', '<').replace('#', '>');
      addRestriction(result, new Restriction(right, mirrored, operands.subList(0, 1)));
    } else if (operator.equals("=")) {
      compilation.connectives.addJoinKey(
          result, operands.getFirst().formatSortKey(), operands.getLast().formatSortKey());
    }
    return result;
  }

  /** Rows are ordered by their first pair of elements that is not equal. */
  Term compareRows(String operator, List<Term> left, List<Term> right) {
    if (left.size() != right.size()) {
      throw SqlState.SYNTAX_ERROR.createError("unequal number of entries in row expressions");
    }
    Term last = compareTerms(operator, left.getFirst(), right.getFirst());
    if (left.size() == 1) {
      return last;
    }
    Term rest = compareRows(operator, left.subList(1, left.size()), right.subList(1, right.size()));
    if (!operator.matches("[<>]=?")) {
      return Term.formatTerm(BOOL, operator.equals("=") ? "%s AND %s" : "%s OR %s", last, rest);
    }
    return Term.formatTerm(
        BOOL,
        "CASE WHEN %s THEN %s ELSE %s END",
        compareTerms("=", left.getFirst(), right.getFirst()),
        rest,
        last);
  }

  Term compareWithList(Term operand, List<Term> elements) {
    // PostgreSQL gives the list's constants a common type with the operand.
    List<Term> terms = new ArrayList<>(List.of(operand));
    terms.addAll(elements);
    if (elements.size() == 1 || elements.stream().anyMatch(element -> element.constant() == null)) {
      return joinTerms(
          "OR", elements.stream().map(each -> compareTerms("=", operand, each)).toList());
    }
    DataType common = Casts.findCommonType(terms, "IN");
    terms.subList(1, terms.size()).replaceAll(element -> casts.convertTerm(element, common));
    List<Term> aligned = casts.alignTerms(terms, "IN");
    List<Term> constants = aligned.subList(1, aligned.size());
    Term result =
        formatComparison(
            aligned.getFirst(),
            "IN",
            constants.stream()
                .map(Term::formatSortKey)
                .collect(Collectors.joining(", ", "(", ")")));
    addRestriction(result, new Restriction(operand, "=", constants));
    return result;
  }

  Term compareWithArray(Term operand, String operator, boolean isAll, Term untypedArray) {
    Term array =
        untypedArray.isUntyped()
            ? casts.convertTerm(
                untypedArray,
                DataType.fromBase(
                        OPERATORS.contains(operator) ? operand.type().base() : PostgresType.TEXT)
                    .createArrayType())
            : untypedArray;
    if (!array.type().isArray() || operand.type().isArray()) {
      throw SqlState.TYPE_MISMATCH.createError("ANY and ALL need a value and an array");
    }
    DataType elementType = array.type().getElementType();
    if (array.findValue() instanceof List<?> values && !values.isEmpty()) {
      List<Term> elements =
          values.stream().map(value -> Term.createConstant(value, elementType)).toList();
      if (operator.equals(isAll ? "<>" : "=") && !operand.type().isFloat()) {
        Term test = compareWithList(operand, elements);
        return isAll ? Term.formatTerm(BOOL, "NOT %s", test) : test;
      }
      return joinTerms(
          isAll ? "AND" : "OR",
          elements.stream().map(each -> applyOperator(operator, operand, each)).toList());
    }
    if (!OPERATORS.contains(operator)) {
      if (array.constant() == null) {
        throw SqlState.NOT_SUPPORTED.createError(
            "%s with ANY or ALL needs a constant array", operator);
      }
      return Term.formatTerm(BOOL, "CASE WHEN %s IS NULL THEN NULL ELSE " + isAll + " END", array);
    }
    DataType common =
        casts
            .alignTerms(List.of(operand, Term.createConstant(null, elementType)), "ANY")
            .getFirst()
            .type();
    return compilation.callJavaWithNulls(
        operator + isAll,
        BOOL,
        List.of(
            casts.convertTerm(operand, common), casts.convertTerm(array, common.createArrayType())),
        each ->
            each.findValue(1) == null
                ? null
                : testElements(each.findValue(0), operator, isAll, each.getList(1)));
  }

  Term compareWithQuery(List<Term> operands, String operator, boolean isAll, Relation query) {
    List<Term> columns =
        query.listTerms().stream().map(each -> casts.convertTerm(each, each.type())).toList();
    if (!OPERATORS.contains(operator)) {
      throw SqlState.NOT_SUPPORTED.createError("%s with a subquery is not supported", operator);
    }
    if (operands.size() == 1 && columns.size() == 1) {
      List<Term> pair = casts.alignTerms(List.of(operands.getFirst(), columns.getFirst()), "IN");
      return formatComparison(
          pair.getFirst(),
          operator + (isAll ? " ALL" : " ANY"),
          "(SELECT " + pair.getLast().formatSortKey() + " FROM (" + query.sql() + "))");
    }
    String test = compareRows(operator, operands, columns).sql();
    String search = "WHEN EXISTS (SELECT 1 FROM (" + query.sql() + ") WHERE ";
    return new Term(
        "(CASE %s%s%s) THEN %s %s%s IS NULL) THEN NULL ELSE %s END)"
            .formatted(search, isAll ? "NOT " : "", test, !isAll, search, test, isAll),
        BOOL);
  }

  static Term joinTerms(String keyword, List<Term> conditions) {
    return conditions.size() == 1
        ? conditions.getFirst()
        : new Term(
            conditions.stream()
                .map(Term::sql)
                .collect(Collectors.joining(" " + keyword + " ", "(", ")")),
            BOOL);
  }

  /** Both values have one type, which is no array. */
  static int compareValues(Object first, Object second) {
    return switch (first) {
      case Long number -> number.compareTo((Long) second);
      case Double number -> Double.compare(number + 0.0, (Double) second + 0.0);
      case BigDecimal number -> number.compareTo((BigDecimal) second);
      case Boolean flag -> flag.compareTo((Boolean) second);
      case Interval span ->
          span.computeTotalMicros().compareTo(((Interval) second).computeTotalMicros());
      default -> Texts.compareTexts((String) first, (String) second);
    };
  }

  private Term applyOperator(String operator, Term left, Term right) {
    return OPERATORS.contains(operator)
        ? compareTerms(operator, left, right)
        : casts.coerceTerm(
            FunctionTable.FUNCTIONS.compileCall(compilation, operator, List.of(left, right)),
            BOOL,
            "ANY");
  }

  private void addRestriction(Term condition, Restriction restriction) {
    if (restriction.constants.stream().allMatch(term -> term.constant() != null)) {
      restrictionsBySql.put(condition.sql(), restriction);
    }
  }

  private static Term formatComparison(Term left, String operator, String rightSql) {
    return new Term("(" + left.formatSortKey() + " " + operator + " " + rightSql + ")", BOOL);
  }

  private static boolean testOrder(String operator, Object left, Object right) {
    int order = compareValues(left, right);
    return operator.indexOf(order < 0 ? '<' : order > 0 ? '>' : '=') >= 0;
  }

  private static @Nullable Boolean testElements(
      @Nullable Object value, String operator, boolean isAll, List<?> elements) {
    boolean hasNull = false;
    for (Object element : elements) {
      if (value == null || element == null) {
        hasNull = true;
        continue;
      }
      if (testOrder(operator, value, element) != isAll) {
        return !isAll;
      }
    }
    return hasNull ? null : isAll;
  }
}
