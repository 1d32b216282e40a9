package dev.ridethrough.postgres.compiler;

import dev.ridethrough.postgres.type.PostgresException;
import dev.ridethrough.postgres.type.SqlState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The scalar functions and operators that have fixed types, and the choice among overloads. */
public final class FunctionTable {
  public static final FunctionTable FUNCTIONS = createTable();

  private final Map<String, List<Signature>> signaturesByName = new TreeMap<>();

  private FunctionTable() {}

  public List<Signature> listSignatures() {
    return signaturesByName.values().stream().flatMap(List::stream).toList();
  }

  /** {@code names} are synonyms between spaces. */
  void addFunction(
      String names,
      List<DataType> parameters,
      DataType result,
      Signature.Implementation implementation) {
    for (String name : names.split(" ", -1)) {
      signaturesByName
          .computeIfAbsent(name, _ -> new ArrayList<>())
          .add(new Signature(name, parameters, result, implementation));
    }
  }

  /** Adds a function that is NULL if an argument is. */
  void addJava(String names, List<DataType> parameters, DataType result, JavaFunction function) {
    addFunction(
        names,
        parameters,
        result,
        (compilation, arguments) -> compilation.callJava(function, result, arguments, function));
  }

  /** The engine computes {@code template}, and {@code function} the same for constants. */
  void addNative(
      String names,
      List<DataType> parameters,
      DataType result,
      String template,
      JavaFunction function) {
    addFunction(
        names,
        parameters,
        result,
        (compilation, arguments) ->
            compileNative(compilation, arguments, result, template, function));
  }

  static Term compileNative(
      Compilation compilation,
      List<Term> arguments,
      DataType result,
      String template,
      JavaFunction function) {
    return arguments.stream().allMatch(argument -> argument.constant() != null)
        ? compilation.callJava(function, result, arguments, function)
        : new Term(
            EngineValues.formatCast(
                Term.formatTerm(result, template, arguments.toArray(Term[]::new)).sql(), result),
            result);
  }

  Term compileCall(Compilation compilation, String name, List<Term> arguments) {
    Signature signature = chooseSignature(name, arguments);
    Casts casts = new Casts(compilation);
    return signature
        .implementation()
        .compileCall(
            compilation,
            IntStream.range(0, arguments.size())
                .mapToObj(
                    index ->
                        casts.convertTerm(arguments.get(index), signature.parameters().get(index)))
                .toList());
  }

  static PostgresException createLookupError(String name, List<Term> arguments) {
    return SqlState.FUNCTION_NOT_FOUND.createError(
        "%s does not exist or is not supported", formatCall(name, arguments));
  }

  /** Follows the steps of PostgreSQL's manual under "Type Conversion". */
  private Signature chooseSignature(String name, List<Term> arguments) {
    List<Signature> candidates =
        signaturesByName.getOrDefault(name, List.of()).stream()
            .filter(each -> each.parameters().size() == arguments.size())
            .filter(
                each ->
                    countMatches(
                            each,
                            arguments,
                            (term, type) ->
                                term.isUntyped() || term.type().convertsImplicitly(type))
                        == arguments.size())
            .toList();
    if (candidates.isEmpty()) {
      throw createLookupError(name, arguments);
    }
    List<Term> typed = arguments.stream().filter(term -> !term.isUntyped()).toList();
    List<BiPredicate<Term, DataType>> criteria = new ArrayList<>();
    criteria.add((term, type) -> !term.isUntyped() && term.type().matchesType(type));
    if (isOperator(name) && typed.size() == 1) {
      criteria.add((term, type) -> term.isUntyped() && typed.getFirst().type().matchesType(type));
    }
    criteria.add(
        (term, type) -> !term.isUntyped() && (term.type().matchesType(type) || type.isPreferred()));
    criteria.add((term, type) -> term.isUntyped() && type.equals(DataType.TEXT));
    criteria.add((term, type) -> term.isUntyped() && type.isPreferred());
    for (BiPredicate<Term, DataType> criterion : criteria) {
      long maxCount =
          candidates.stream()
              .mapToLong(each -> countMatches(each, arguments, criterion))
              .max()
              .orElseThrow();
      candidates =
          candidates.stream()
              .filter(each -> countMatches(each, arguments, criterion) == maxCount)
              .toList();
    }
    if (candidates.size() > 1) {
      throw SqlState.AMBIGUOUS_FUNCTION.createError(
          "%s is not unique; add a cast", formatCall(name, arguments));
    }
    return candidates.getFirst();
  }

  private static long countMatches(
      Signature signature, List<Term> arguments, BiPredicate<Term, DataType> criterion) {
    return IntStream.range(0, arguments.size())
        .filter(index -> criterion.test(arguments.get(index), signature.parameters().get(index)))
        .count();
  }

  private static boolean isOperator(String name) {
    return name.chars().noneMatch(Character::isLetter);
  }

  private static String formatCall(String name, List<Term> arguments) {
    return "%s %s(%s)"
        .formatted(
            isOperator(name) ? "operator" : "function",
            name,
            arguments.stream().map(Term::formatTypeName).collect(Collectors.joining(", ")));
  }

  private static FunctionTable createTable() {
    FunctionTable table = new FunctionTable();
    NumberFunctions.addFunctions(table);
    FloatFunctions.addFunctions(table);
    TextFunctions.addFunctions(table);
    TimeFunctions.addFunctions(table);
    return table;
  }
}
