package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.INT4;
import static dev.ridethrough.postgres.compiler.DataType.TEXT;

import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.postgres.value.Texts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The functions and operators that take any type, or arrays of any type. */
record GenericFunctions(Compilation compilation, Casts casts, Comparisons comparisons) {
  /** Returns null if there is no such function for that number of arguments. */
  @Nullable Term findCall(String name, List<Term> arguments) {
    if (arguments.isEmpty()) {
      return null;
    }
    Term first = arguments.getFirst();
    Term last = arguments.getLast();
    boolean isBinary = arguments.size() == 2;
    return switch (name) {
      case "coalesce" -> compileCoalesce(casts.unifyTerms(arguments, "COALESCE"));
      case "greatest", "least" -> compileExtreme(name, casts.unifyTerms(arguments, name));
      case "nullif" -> isBinary ? compileNullIf(first, last) : null;
      case "concat", "concat_ws" -> compileConcat(name, arguments);
      case "||" -> findConcatenation(first, last);
      default -> first.type().isArray() ? findArrayCall(name, arguments) : null;
    };
  }

  private @Nullable Term findArrayCall(String name, List<Term> arguments) {
    Term array = arguments.getFirst();
    DataType elementType = array.type().getElementType();
    if (arguments.size() != 2) {
      return name.equals("unnest") && arguments.size() == 1
          ? Term.formatTerm(elementType, "unnest(%s)", array)
          : null;
    }
    return switch (name) {
      case "[]" ->
          compilation.callJava(
              name,
              elementType,
              List.of(array, casts.coerceTerm(arguments.getLast(), DataType.INT8, "a subscript")),
              each ->
                  each.getLong(1) >= 1 && each.getLong(1) <= each.getList(0).size()
                      ? each.getList(0).get((int) each.getLong(1) - 1)
                      : null);
      case "array_length", "array_upper", "array_lower" ->
          compilation.callJava(
              name,
              INT4,
              List.of(array, casts.coerceTerm(arguments.getLast(), INT4, name)),
              each ->
                  each.getList(0).isEmpty() || each.getLong(1) != 1
                      ? null
                      : Long.valueOf(name.equals("array_lower") ? 1 : each.getList(0).size()));
      case "array_to_string" ->
          compilation.callJava(
              name,
              TEXT,
              List.of(array, casts.coerceTerm(arguments.getLast(), TEXT, name)),
              each ->
                  Texts.joinTexts(
                      each.getList(0).stream()
                          .filter(Objects::nonNull)
                          .map(
                              value ->
                                  Conversions.formatValue(
                                      value, elementType.base(), compilation.zone))
                          .toList(),
                      each.getText(1)));
      default -> null;
    };
  }

  private Term compileCoalesce(List<Term> terms) {
    if (terms.stream().allMatch(term -> term.constant() != null)) {
      return terms.stream().filter(term -> !term.isNull()).findFirst().orElse(terms.getFirst());
    }
    if (terms.size() == 2
        && compilation.findInlinableCall(terms.getFirst()) != null
        && terms.getLast().constant() != null) {
      return compilation.callJavaWithNulls(
          "coalesce",
          terms.getFirst().type(),
          terms,
          each -> each.findValue(each.findValue(0) == null ? 1 : 0));
    }
    return new Term("coalesce(" + Term.joinSql(terms) + ")", terms.getFirst().type());
  }

  private Term compileExtreme(String name, List<Term> terms) {
    int sign = name.equals("greatest") ? 1 : -1;
    if (terms.getFirst().type().isArray()) {
      throw FunctionTable.createLookupError(name, terms);
    }
    return compilation.callJavaWithNulls(
        name,
        terms.getFirst().type(),
        terms,
        each -> {
          Object extreme = null;
          for (int index = 0; index < each.countValues(); index++) {
            if (each.findValue(index) instanceof Object value
                && (extreme == null || sign * Comparisons.compareValues(value, extreme) > 0)) {
              extreme = value;
            }
          }
          return extreme;
        });
  }

  /** The result has the type that the operator {@code =} gives its left operand. */
  private Term compileNullIf(Term first, Term second) {
    DataType common = Casts.findCommonType(List.of(first, second), "NULLIF");
    DataType own = first.type();
    boolean keepsType =
        !first.isUntyped()
            && (own.isFloat()
                || (own.isInteger() && common.isInteger())
                || (own.convertsImplicitly(DataType.TIMESTAMPTZ)));
    DataType type = common.isFloat() && !first.isUntyped() ? DataType.FLOAT8 : common;
    Term result =
        keepsType
            ? first
            : casts.convertTerm(first, type.base().isText() && !type.isArray() ? TEXT : type);
    return Term.formatTerm(
        result.type(),
        "CASE WHEN %s THEN NULL ELSE %s END",
        comparisons.compareTerms("=", first, second),
        result);
  }

  private Term compileConcat(String name, List<Term> arguments) {
    int startIndex = name.equals("concat") ? 0 : 1;
    List<Term> terms = new ArrayList<>(arguments);
    if (startIndex == 1) {
      terms.set(0, casts.coerceTerm(terms.getFirst(), TEXT, name));
    }
    return compilation.callJavaWithNulls(
        name,
        TEXT,
        terms,
        each -> {
          List<String> parts = new ArrayList<>();
          for (int index = startIndex; index < terms.size(); index++) {
            if (each.findValue(index) instanceof Object value) {
              parts.add(
                  Conversions.formatValue(value, terms.get(index).type().base(), compilation.zone));
            }
          }
          Object separator = startIndex == 0 ? "" : each.findValue(0);
          return separator == null ? null : Texts.joinTexts(parts, (String) separator);
        });
  }

  private @Nullable Term findConcatenation(Term left, Term right) {
    if (left.type().isArray() && right.type().isArray()) {
      List<Term> arrays = casts.unifyTerms(List.of(left, right), "||");
      return compilation.callJavaWithNulls(
          "||",
          arrays.getFirst().type(),
          arrays,
          each ->
              each.findValue(0) == null
                  ? each.findValue(1)
                  : each.findValue(1) == null
                      ? each.getList(0)
                      : Stream.concat(each.getList(0).stream(), each.getList(1).stream()).toList());
    }
    if (left.type().isArray()
        || right.type().isArray()
        || !(left.type().base().isText() || right.type().base().isText())) {
      return null;
    }
    return FunctionTable.FUNCTIONS.compileCall(
        compilation, "||", List.of(casts.convertTerm(left, TEXT), casts.convertTerm(right, TEXT)));
  }
}
