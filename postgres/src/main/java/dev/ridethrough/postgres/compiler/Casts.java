package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.syntax.Expression;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.Conversions;
import dev.ridethrough.postgres.value.Numerics;
import dev.ridethrough.postgres.value.Texts;
import dev.ridethrough.postgres.value.Timestamps;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** Converts terms to other types by PostgreSQL's rules. */
record Casts(Compilation compilation) {
  private static final Map<String, String> CATALOG_OIDS =
      Map.of("pg_class", "1259", "pg_namespace", "2615", "pg_type", "1247", "pg_proc", "1255");

  /** The catalog's types that are served as others. */
  private static final Map<String, DataType> CATALOG_TYPES =
      Map.of("name", DataType.TEXT, "char", DataType.TEXT, "oid", DataType.INT8);

  Term compileCast(Term operand, Expression.Cast cast) {
    if (cast.typeName().startsWith("reg") && !cast.isArray()) {
      return castToReference(operand, cast.typeName());
    }
    DataType base = resolveType(cast.typeName());
    DataType target = cast.isArray() ? base.createArrayType() : base;
    if (!operand.isUntyped() && !operand.type().convertsExplicitly(target)) {
      throw SqlState.TYPE_MISMATCH.createError(
          "cannot cast type %s to %s", operand.formatTypeName(), target.formatName());
    }
    Term result = convertTerm(operand, target);
    return cast.modifiers().isEmpty() ? result : applyModifiers(result, cast.modifiers());
  }

  /** Converts without a cast. {@code construct} names the place for an error. */
  Term coerceTerm(Term term, DataType target, String construct) {
    if (!term.isUntyped() && !term.type().convertsImplicitly(target)) {
      throw SqlState.TYPE_MISMATCH.createError(
          "argument of %s must be type %s, not type %s",
          construct, target.formatName(), term.formatTypeName());
    }
    return convertTerm(term, target);
  }

  /** Gives all terms their common type, including the scale. */
  List<Term> unifyTerms(List<Term> terms, String construct) {
    DataType common = findCommonType(terms, construct);
    List<Term> converted = terms.stream().map(term -> convertTerm(term, common)).toList();
    List<DataType> types =
        converted.stream().filter(term -> !term.isNull()).map(Term::type).distinct().toList();
    DataType type =
        types.size() == 1
            ? types.getFirst()
            : new DataType(
                common.base(), DataType.fromBase(common.base()).scale(), common.isArray());
    return converted.stream().map(term -> changeScale(term, type)).toList();
  }

  /** Gives the terms one type in which they compare rightly, though scales may change. */
  List<Term> alignTerms(List<Term> terms, String construct) {
    DataType common = findCommonType(terms, construct);
    boolean isMixed =
        terms.stream().anyMatch(term -> !term.isUntyped() && !term.type().equals(common));
    DataType target = common.equals(DataType.FLOAT4) && isMixed ? DataType.FLOAT8 : common;
    List<Term> converted = terms.stream().map(term -> convertTerm(term, target)).toList();
    if (!converted.stream().allMatch(term -> term.type().isFixedNumeric())) {
      return unifyTerms(converted, construct);
    }
    DataType widest =
        DataType.createNumeric(
            converted.stream().mapToInt(term -> term.type().scale()).max().orElseThrow());
    return converted.stream().map(term -> changeScale(term, widest)).toList();
  }

  /** Ignores the scale of {@code target}: a {@code numeric} keeps its own. */
  Term convertTerm(Term term, DataType target) {
    DataType source = term.type();
    if (term.constant() instanceof Term.Constant constant && constant.isUntyped()) {
      compilation.inferredTypesByNumber.putIfAbsent(constant.parameterNumber(), target);
      Object text = constant.value();
      DataType type = getNaturalType(source, target);
      return Term.createConstant(
          text == null ? null : Compilation.translateErrors(() -> convertValue(text, source, type)),
          text == null && type.equals(DataType.NUMERIC) ? DataType.createNumeric(0) : type);
    }
    if (source.matchesType(target)) {
      return term;
    }
    DataType type = getNaturalType(source, target);
    if (term.constant() == null && convertsNatively(source, type)) {
      return new Term(EngineValues.formatCast(term.sql(), type), type);
    }
    return compilation.callJava(
        "cast", type, List.of(term), values -> convertValue(values.getValue(0), source, type));
  }

  /** {@code target} has a variable scale, or a fixed one that rounds or pads the value. */
  Term changeScale(Term term, DataType target) {
    if (term.type().equals(target)) {
      return term;
    }
    if (term.constant() != null) {
      return new Term(
          EngineValues.formatLiteral(term.findValue(), target), target, term.constant());
    }
    return target.hasSortKey()
        ? compilation.callJava("identity", target, List.of(term), values -> values.getValue(0))
        : new Term(EngineValues.formatCast(term.sql(), target), target);
  }

  static DataType findCommonType(List<Term> terms, String construct) {
    DataType common = null;
    for (Term term : terms) {
      DataType type = term.type();
      if (term.isUntyped() || (common != null && type.convertsImplicitly(common))) {
        continue;
      }
      if (common != null && !common.convertsImplicitly(type)) {
        throw SqlState.TYPE_MISMATCH.createError(
            "%s types %s and %s cannot be matched",
            construct, common.formatName(), type.formatName());
      }
      common = type;
    }
    return common == null ? DataType.TEXT : common;
  }

  private static DataType getNaturalType(DataType source, DataType target) {
    boolean isWhole = source.getElementType().isInteger() && target.base() == PostgresType.NUMERIC;
    return new DataType(
        target.base(), isWhole ? 0 : DataType.fromBase(target.base()).scale(), target.isArray());
  }

  private boolean convertsNatively(DataType source, DataType target) {
    boolean hasNoZone =
        compilation.zone.equals(ZoneOffset.UTC)
            && Set.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ)
                .containsAll(List.of(source, target));
    return hasNoZone
        || (source.base().isText()
            && target.base().isText()
            && source.isArray() == target.isArray())
        || (source.isInteger()
            && (target.isInteger() || target.isFixedNumeric() || target.equals(DataType.FLOAT8)))
        || (source.isFixedNumeric() && target.isInteger());
  }

  private Object convertValue(Object value, DataType source, DataType target) {
    UnaryOperator<Object> converter =
        each -> Conversions.convertValue(each, source.base(), target.base(), compilation.zone);
    if (!target.isArray()) {
      return converter.apply(value);
    }
    return Conversions.mapElements(
        value instanceof String text ? Conversions.parseArray(text) : (List<?>) value, converter);
  }

  private Term applyModifiers(Term term, List<Integer> modifiers) {
    int size = modifiers.getFirst();
    int scale = modifiers.size() == 2 ? modifiers.getLast() : 0;
    if (term.type().matchesType(DataType.NUMERIC) && modifiers.size() <= 2 && size >= 1) {
      return compilation.callJava(
          modifiers,
          DataType.createNumeric(scale),
          List.of(term),
          values -> {
            BigDecimal number =
                Numerics.roundNumber(values.getNumber(0), scale, RoundingMode.HALF_UP);
            if (number.signum() != 0 && number.precision() > size) {
              throw SqlState.NUMBER_OUT_OF_RANGE.createError(
                  "numeric field overflow: %s does not fit numeric(%d,%d)", number, size, scale);
            }
            return number;
          });
    }
    if (term.type().equals(DataType.fromBase(PostgresType.VARCHAR))
        && modifiers.size() == 1
        && size >= 1) {
      return compilation.callJava(
          modifiers,
          term.type(),
          List.of(term),
          values -> Texts.sliceText(values.getText(0), 1, size + 1L));
    }
    if (List.of(DataType.TIMESTAMP, DataType.TIMESTAMPTZ).contains(term.type())
        && modifiers.size() == 1) {
      return compilation.callJava(
          modifiers,
          term.type(),
          List.of(term),
          values -> Timestamps.roundTime(values.getLong(0), size));
    }
    throw SqlState.NOT_SUPPORTED.createError(
        "the modifiers %s of type %s are not supported", modifiers, term.formatTypeName());
  }

  /** Serves the casts to regclass and its like that clients' catalog queries have. */
  private Term castToReference(Term operand, String typeName) {
    if (operand.isUntyped() && operand.findValue() instanceof String name) {
      String plainName = name.replace("pg_catalog.", "");
      if (typeName.equals("regclass") && CATALOG_OIDS.get(plainName) instanceof String oid) {
        return Term.createConstant(Long.valueOf(oid), DataType.INT8);
      }
      if (typeName.equals("regproc")) {
        return Term.createConstant(plainName, DataType.TEXT);
      }
    }
    // The call fails only for a row, so it may stand in a query of an empty catalog table.
    return compilation.callJava(
        typeName,
        DataType.TEXT,
        List.of(operand),
        _ -> {
          throw SqlState.NOT_SUPPORTED.createError(
              "%s is not supported; look up the name in the catalog's tables", typeName);
        });
  }

  private static DataType resolveType(String name) {
    return Stream.of(PostgresType.values())
        .filter(type -> type.name().toLowerCase(Locale.ROOT).equals(name))
        .map(DataType::fromBase)
        .findFirst()
        .or(() -> Optional.ofNullable(CATALOG_TYPES.get(name)))
        .orElseThrow(
            () -> SqlState.NOT_SUPPORTED.createError("type \"%s\" is not supported", name));
  }
}
