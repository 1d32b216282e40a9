package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.syntax.Expression;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Compiles AND and OR. As in PostgreSQL, an operand that decides the result protects a later one
 * from values outside a function's domain. The engine keeps that order only in a CASE, which it
 * cannot use in a join, so no other operand gets one.
 */
final class Connectives {
  private static final Set<String> DIVISIONS = Set.of("/", "%", "mod");
  private static final Set<String> PARTIAL_FUNCTIONS =
      Set.of("ln", "log", "log10", "sqrt", "^", "pow", "power", "asin", "acos");
  private static final Pattern COLUMN_ALIAS = Pattern.compile(Engine.NAME_PREFIX + "\\d+");

  private record Connective(String keyword, String sql) {}

  private final Map<String, List<String>> sidesByEquality = new HashMap<>();

  /** The guards of a nested AND or OR also protect the later operands around it. */
  private final Map<Connective, List<Term>> guardsByConnective = new HashMap<>();

  /** The number of compiled calls and casts that fail for some values. */
  private int partialCallCount;

  /** Keeps {@code equality} outside any CASE, so that the engine can make it the key of a join. */
  void addJoinKey(Term equality, String leftSql, String rightSql) {
    sidesByEquality.put(equality.sql(), List.of(leftSql, rightSql));
  }

  void recordCall(String name, List<Term> arguments) {
    if (PARTIAL_FUNCTIONS.contains(name)
        || (DIVISIONS.contains(name)
            && !arguments.isEmpty()
            && arguments.getLast().constant() == null)) {
      partialCallCount++;
    }
  }

  void recordCast(Term operand, Term result) {
    if (operand.constant() == null
        && operand.type().base().isText()
        && !result.type().base().isText()) {
      partialCallCount++;
    }
  }

  /** {@code keyword} is AND or OR. */
  Term compileOperands(
      String keyword, List<Expression> operands, Function<Expression, Term> compiler) {
    boolean decisiveValue = keyword.equals("OR");
    List<Term> guards = new ArrayList<>();
    List<Term> terms = new ArrayList<>();
    for (Expression operand : operands) {
      int previousCount = partialCallCount;
      Term term = compiler.apply(operand);
      boolean isPartial = partialCallCount > previousCount;
      terms.add(isPartial ? guardTerm(term, guards, decisiveValue) : term);
      List<Term> nestedGuards = guardsByConnective.get(new Connective(keyword, term.sql()));
      if (nestedGuards != null) {
        guards.addAll(nestedGuards);
      } else if (!isPartial && !term.sql().contains("SELECT ")) {
        // Two scans of a repeated subquery could read different rows.
        guards.add(term);
      }
    }
    Term result = Comparisons.joinTerms(keyword, terms);
    guardsByConnective.put(new Connective(keyword, result.sql()), guards);
    return result;
  }

  private Term guardTerm(Term term, List<Term> guards, boolean decisiveValue) {
    List<String> sides = decisiveValue ? null : sidesByEquality.get(term.sql());
    return new Term(
        sides == null
            ? guardSql(term.sql(), guards, decisiveValue)
            : sides.stream()
                .map(side -> guardSql(side, guards, false))
                .collect(Collectors.joining(" = ", "(", ")")),
        BOOL);
  }

  /**
   * Returns SQL that is NULL, without evaluating {@code sql}, where a guard decides the result. A
   * guard with other columns could keep the engine from filtering before a join.
   */
  private static String guardSql(String sql, List<Term> guards, boolean decisiveValue) {
    Set<String> columns = listColumns(sql);
    String branches =
        guards.stream()
            .filter(guard -> columns.containsAll(listColumns(guard.sql())))
            .map(guard -> " WHEN %s IS %s THEN NULL".formatted(guard.sql(), decisiveValue))
            .collect(Collectors.joining());
    return branches.isEmpty() ? sql : "(CASE" + branches + " ELSE " + sql + " END)";
  }

  private static Set<String> listColumns(String sql) {
    return COLUMN_ALIAS.matcher(sql).results().map(MatchResult::group).collect(Collectors.toSet());
  }
}
