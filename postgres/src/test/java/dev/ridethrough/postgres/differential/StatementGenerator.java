package dev.ridethrough.postgres.differential;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.postgres.compiler.FunctionTable;
import dev.ridethrough.postgres.compiler.Signature;
import dev.ridethrough.postgres.type.PostgresType;
import dev.ridethrough.postgres.type.TextValues;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Generates statements from the signatures in {@link FunctionTable} and the rules in grammar.txt.
 * In a rule, {@code <name>} stands for one of the alternatives of that name.
 */
final class StatementGenerator {
  private static final Pattern REFERENCE = Pattern.compile("<([a-z][a-z_\\d]*)>");

  /** Their last digit depends on the C library, so no other function takes their result. */
  private static final Set<String> INEXACT_FLOAT_FUNCTIONS =
      Set.of("^ pow power exp ln log log10 cbrt sin cos tan asin acos atan atan2".split(" "));

  private final Random random;
  private final Map<String, List<String>> alternativesByName = new HashMap<>();
  private final List<String> calls = new ArrayList<>();

  StatementGenerator(long seed) throws IOException {
    random = new Random(seed);
    try (InputStream input = StatementGenerator.class.getResourceAsStream("grammar.txt")) {
      String name = "";
      for (String line : new String(input.readAllBytes(), UTF_8).lines().toList()) {
        if (line.startsWith("  ")) {
          listAlternatives(name).addAll(List.of(line.strip().split(" ; ")));
        } else if (!line.isEmpty() && !line.startsWith("#")) {
          name = line;
        }
      }
    }
    GeneratedTables.TEXTS.forEach(
        text -> listAlternatives("string").add(TextValues.quoteLiteral(text)));
    FunctionTable.FUNCTIONS.listSignatures().forEach(this::addSignature);
    for (PostgresType source : PostgresType.values()) {
      for (PostgresType target : PostgresType.values()) {
        calls.add("CAST(<%s> AS %s)".formatted(formatName(source), target.getSqlName()));
      }
      for (PostgresType other : PostgresType.values()) {
        calls.add("(<%s> <comparison> <%s>)".formatted(formatName(source), formatName(other)));
        calls.add("<unifier>(<%s>, <%s>)".formatted(formatName(source), formatName(other)));
      }
    }
    listAlternatives("call").addAll(calls);
  }

  /**
   * Returns a statement for each signature, cast and comparison, with only columns and constants.
   */
  List<String> generateCalls() {
    return calls.stream().map(this::generateCall).toList();
  }

  String generateCall(String call) {
    return "SELECT " + expandRule(call, 0) + " FROM east.usage t";
  }

  String generateStatement() {
    return expandRule("<statement>", 1 + random.nextInt(3));
  }

  private void addSignature(Signature signature) {
    String name = signature.name();
    List<String> arguments =
        new ArrayList<>(
            signature.parameters().stream()
                .map(type -> "<" + formatName(type.base()) + ">")
                .toList());
    switch (name) {
      case "extract", "date_part" -> arguments.set(0, "<field>");
      case "timezone" -> arguments.set(0, "<zone>");
      case "date_trunc" -> arguments.replaceAll(each -> each.equals("<text>") ? "<zone>" : each);
      case "~~", "!~~", "~~*", "!~~*" -> arguments.set(1, "<like_pattern>");
      case "~", "!~", "~*", "!~*" -> arguments.set(1, "<regex>");
      case "regexp_replace" ->
          arguments =
              List.of("<text>", "<regex>", "<replacement>", "<flags>").subList(0, arguments.size());
      default -> {}
    }
    if (name.equals("date_trunc")) {
      arguments.set(0, "<unit>");
    }
    String call;
    if (name.chars().anyMatch(Character::isLetter)) {
      call = "\"" + name + "\"(" + String.join(", ", arguments) + ")";
    } else {
      call =
          "("
              + (arguments.size() == 2 ? arguments.getFirst() : "")
              + " "
              + name
              + " "
              + arguments.getLast()
              + ")";
    }
    calls.add(call);
    PostgresType result = signature.result().base();
    if (!signature.result().isArray()
        && !(result == PostgresType.FLOAT8 && INEXACT_FLOAT_FUNCTIONS.contains(name))) {
      listAlternatives(formatName(result) + "_call").add(call);
    }
  }

  /** A type is a leaf once {@code depth} is used up. */
  private String expandRule(String rule, int depth) {
    Map<String, String> variables = new HashMap<>();
    // In one rule, T is the same random type everywhere.
    String typed = rule.replaceAll("\\bT\\b", pickAlternative("type"));
    return REFERENCE
        .matcher(typed)
        .replaceAll(
            reference -> {
              String name = reference.group(1);
              return Matcher.quoteReplacement(
                  name.startsWith("same_")
                      ? variables.computeIfAbsent(
                          name, _ -> expandName(name.substring("same_".length()), depth))
                      : expandName(name, depth));
            });
  }

  private String expandName(String name, int depth) {
    if (!alternativesByName.containsKey(name + "_leaf")) {
      return expandRule(pickAlternative(name), depth);
    }
    int choice = depth <= 0 ? 0 : random.nextInt(8);
    if (choice <= 1) {
      return expandRule(pickAlternative(name + "_leaf"), 0);
    }
    if (choice == 2) {
      return expandRule(pickAlternative("generic").replaceAll("\\bS\\b", name), depth - 1);
    }
    boolean isCall = choice >= 5 && alternativesByName.containsKey(name + "_call");
    return expandRule(pickAlternative(isCall ? name + "_call" : name), depth - 1);
  }

  private String pickAlternative(String name) {
    List<String> alternatives = Objects.requireNonNull(alternativesByName.get(name), name);
    return alternatives.get(random.nextInt(alternatives.size()));
  }

  private List<String> listAlternatives(String name) {
    return alternativesByName.computeIfAbsent(name, _ -> new ArrayList<>());
  }

  private static String formatName(PostgresType type) {
    return type.name().toLowerCase(Locale.ROOT);
  }
}
