package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;

import dev.ridethrough.postgres.engine.Engine;
import dev.ridethrough.postgres.syntax.Expression;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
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

  private final Set<String> equalitiesBySql = new HashSet<>();

  /** The number of compiled calls and casts that fail for some values. */
  private int partialCallCount;

  /** Keeps {@code equality} outside any CASE, so that the engine can make it the key of a join. */
  void addJoinKey(Term equality) {
    equalitiesBySql.add(equality.sql());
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
      boolean isJoinKey = !decisiveValue && equalitiesBySql.contains(term.sql());
      terms.add(isPartial && !isJoinKey ? guardTerm(term, guards, decisiveValue) : term);
      // Two scans of a repeated subquery could read different rows.
      if (!isPartial && !term.sql().contains("SELECT ")) {
        guards.add(term);
      }
    }
    return Comparisons.joinTerms(keyword, terms);
  }

  /** A guard with other columns could keep the engine from filtering before a join. */
  private static Term guardTerm(Term term, List<Term> guards, boolean decisiveValue) {
    Set<String> columns = listColumns(term);
    String branches =
        guards.stream()
            .filter(guard -> columns.containsAll(listColumns(guard)))
            .map(guard -> " WHEN %s IS %s THEN %2$s".formatted(guard.sql(), decisiveValue))
            .collect(Collectors.joining());
    return branches.isEmpty()
        ? term
        : new Term("(CASE" + branches + " ELSE " + term.sql() + " END)", BOOL);
  }

  private static Set<String> listColumns(Term term) {
    return COLUMN_ALIAS
        .matcher(term.sql())
        .results()
        .map(MatchResult::group)
        .collect(Collectors.toSet());
  }
}
