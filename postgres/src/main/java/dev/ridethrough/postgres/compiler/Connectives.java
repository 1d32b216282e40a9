package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;

import dev.ridethrough.postgres.engine.ScalarFunction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Compiles AND and OR. As in PostgreSQL, an operand that decides the result protects the later ones
 * from failing. The engine keeps that order only in a CASE.
 */
final class Connectives {
  private final Set<String> equalitiesBySql = new HashSet<>();

  /** Keeps {@code equality} outside any CASE, so that the engine can make it the key of a join. */
  void addJoinKey(Term equality) {
    equalitiesBySql.add(equality.sql());
  }

  /** {@code keyword} is AND or OR. */
  Term joinInOrder(String keyword, List<Term> operands) {
    boolean decisiveValue = keyword.equals("OR");
    // Two scans of a repeated subquery could read different rows.
    List<Term> ordered =
        operands.stream()
            .filter(each -> decisiveValue || !equalitiesBySql.contains(each.sql()))
            .filter(each -> !each.sql().contains("SELECT "))
            .toList();
    List<Term> fallible =
        ordered.stream().skip(1).filter(each -> ScalarFunction.isCalledBy(each.sql())).toList();
    if (fallible.isEmpty()) {
      return Comparisons.joinTerms(keyword, operands);
    }
    StringBuilder sql = new StringBuilder("(CASE");
    for (Term guard : ordered.subList(0, ordered.lastIndexOf(fallible.getLast()))) {
      sql.append(" WHEN %s IS %s THEN %2$s".formatted(guard.sql(), decisiveValue));
    }
    sql.append(" ELSE ").append(Comparisons.joinTerms(keyword, fallible).sql()).append(" END)");
    List<Term> result = new ArrayList<>(operands);
    fallible.forEach(each -> result.remove(result.lastIndexOf(each)));
    result.add(new Term(sql.toString(), BOOL));
    return Comparisons.joinTerms(keyword, result);
  }
}
