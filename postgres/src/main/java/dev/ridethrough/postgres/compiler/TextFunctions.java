package dev.ridethrough.postgres.compiler;

import static dev.ridethrough.postgres.compiler.DataType.BOOL;
import static dev.ridethrough.postgres.compiler.DataType.INT4;
import static dev.ridethrough.postgres.compiler.DataType.TEXT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.ridethrough.postgres.type.SqlState;
import dev.ridethrough.postgres.value.TextPatterns;
import dev.ridethrough.postgres.value.Texts;
import java.util.List;
import java.util.function.UnaryOperator;

/** The functions and operators of text. */
final class TextFunctions {
  private static final List<DataType> ONE = List.of(TEXT);
  private static final List<DataType> TWO = List.of(TEXT, TEXT);
  private static final List<DataType> THREE = List.of(TEXT, TEXT, TEXT);
  private static final long END = Long.MAX_VALUE;

  private TextFunctions() {}

  static void addFunctions(FunctionTable table) {
    table.addNative(
        "length char_length character_length",
        ONE,
        INT4,
        "length(%s)",
        each -> Texts.countCharacters(each.getText(0)));
    table.addNative(
        "octet_length",
        ONE,
        INT4,
        "strlen(%s)",
        each -> (long) each.getText(0).getBytes(UTF_8).length);
    table.addNative(
        "starts_with",
        TWO,
        BOOL,
        "starts_with(%s, %s)",
        each -> each.getText(0).startsWith(each.getText(1)));
    table.addFunction(
        "md5", ONE, TEXT, (_, arguments) -> Term.formatTerm(TEXT, "md5(%s)", arguments.getFirst()));
    table.addJava(
        "ascii", ONE, INT4, each -> (long) each.getText(0).codePoints().findFirst().orElse(0));
    table.addJava("chr", List.of(INT4), TEXT, each -> createCharacter(each.getLong(0)));
    table.addJava("lower", ONE, TEXT, each -> convertToLowerCase(each.getText(0)));
    table.addJava(
        "upper", ONE, TEXT, each -> Texts.mapCharacters(each.getText(0), Character::toUpperCase));
    table.addJava(
        "reverse", ONE, TEXT, each -> new StringBuilder(each.getText(0)).reverse().toString());
    table.addJava(
        "||", TWO, TEXT, each -> Texts.joinTexts(List.of(each.getText(0), each.getText(1)), ""));
    table.addJava(
        "replace",
        THREE,
        TEXT,
        each ->
            Texts.joinTexts(Texts.splitText(each.getText(0), each.getText(1)), each.getText(2)));
    table.addJava(
        "translate",
        THREE,
        TEXT,
        each -> Texts.translateText(each.getText(0), each.getText(1), each.getText(2)));
    table.addJava(
        "split_part",
        List.of(TEXT, TEXT, INT4),
        TEXT,
        each -> Texts.selectPart(each.getText(0), each.getText(1), each.getLong(2)));
    table.addJava(
        "strpos position", TWO, INT4, each -> Texts.findPosition(each.getText(0), each.getText(1)));
    addSplit(table);
    addTrim(table, "btrim", true, true);
    addTrim(table, "ltrim", true, false);
    addTrim(table, "rtrim", false, true);
    addSlices(table);
    addMatches(table, false);
    addMatches(table, true);
    addPatternFunctions(table);
  }

  private static void addSplit(FunctionTable table) {
    JavaFunction splitter =
        each ->
            switch (each.findValue(0)) {
              case String text when text.isEmpty() -> List.of();
              case String text when each.findValue(1) instanceof String separator ->
                  Texts.splitText(text, separator);
              case String text -> text.codePoints().mapToObj(Character::toString).toList();
              case null, default -> null;
            };
    table.addFunction(
        "string_to_array",
        TWO,
        TEXT.createArrayType(),
        (compilation, arguments) ->
            compilation.callJavaWithNulls(splitter, TEXT.createArrayType(), arguments, splitter));
  }

  private static void addPatternFunctions(FunctionTable table) {
    table.addJava(
        "like_escape",
        TWO,
        TEXT,
        each -> TextPatterns.replaceEscape(each.getText(0), each.getText(1)));
    JavaFunction replacer =
        each ->
            TextPatterns.replaceMatches(
                each.getText(0),
                each.getText(1),
                each.getText(2),
                each.countValues() > 3 ? each.getText(3) : "",
                each::checkCancellation);
    table.addJava("regexp_replace", THREE, TEXT, replacer);
    table.addJava("regexp_replace", List.of(TEXT, TEXT, TEXT, TEXT), TEXT, replacer);
  }

  private static void addTrim(FunctionTable table, String name, boolean isLeft, boolean isRight) {
    table.addJava(name, ONE, TEXT, each -> Texts.trimText(each.getText(0), " ", isLeft, isRight));
    table.addJava(
        name, TWO, TEXT, each -> Texts.trimText(each.getText(0), each.getText(1), isLeft, isRight));
  }

  private static void addSlices(FunctionTable table) {
    List<DataType> counted = List.of(TEXT, INT4);
    table.addJava(
        "substr substring",
        counted,
        TEXT,
        each -> Texts.sliceText(each.getText(0), each.getLong(1), END));
    table.addJava(
        "substr substring",
        List.of(TEXT, INT4, INT4),
        TEXT,
        each -> {
          if (each.getLong(2) < 0) {
            throw SqlState.INVALID_ARGUMENT.createError("negative substring length not allowed");
          }
          return Texts.sliceText(
              each.getText(0), each.getLong(1), each.getLong(1) + each.getLong(2));
        });
    // PostgreSQL prefers these for a quoted argument, which must not be taken for a position.
    for (List<DataType> parameters : List.of(TWO, THREE)) {
      table.addFunction(
          "substring",
          parameters,
          TEXT,
          (_, arguments) -> {
            throw FunctionTable.createLookupError("substring", arguments);
          });
    }
    table.addJava(
        "left",
        counted,
        TEXT,
        each -> {
          long count = each.getLong(1);
          return Texts.sliceText(
              each.getText(0),
              1,
              1 + count + (count < 0 ? Texts.countCharacters(each.getText(0)) : 0));
        });
    table.addJava(
        "right",
        counted,
        TEXT,
        each -> {
          long count = each.getLong(1);
          return Texts.sliceText(
              each.getText(0),
              1 - count + (count < 0 ? 0 : Texts.countCharacters(each.getText(0))),
              END);
        });
  }

  private static void addMatches(FunctionTable table, boolean ignoresCase) {
    String suffix = ignoresCase ? "*" : "";
    UnaryOperator<String> folder = ignoresCase ? TextFunctions::convertToLowerCase : text -> text;
    JavaFunction translator =
        each -> TextPatterns.translateRegex(each.getText(0), ignoresCase, false);
    for (String prefix : List.of("", "!")) {
      table.addJava(
          prefix + "~~" + suffix,
          TWO,
          BOOL,
          each ->
              prefix.isEmpty()
                  == TextPatterns.matchesLike(
                      folder.apply(each.getText(0)),
                      folder.apply(each.getText(1)),
                      each::checkCancellation));
      table.addFunction(
          prefix + "~" + suffix,
          TWO,
          BOOL,
          (compilation, arguments) ->
              Term.formatTerm(
                  BOOL,
                  (prefix.isEmpty() ? "" : "NOT ") + "regexp_matches(%s, %s)",
                  arguments.getFirst(),
                  compilation.callJava(
                      translator, TEXT, List.of(arguments.getLast()), translator)));
    }
  }

  private static String convertToLowerCase(String text) {
    return Texts.mapCharacters(text, Character::toLowerCase);
  }

  private static String createCharacter(long code) {
    if (code <= 0
        || code > Character.MAX_CODE_POINT
        || Character.getType((int) code) == Character.SURROGATE) {
      throw SqlState.INVALID_ARGUMENT.createError("code=%d is no character of a text", code);
    }
    return Character.toString((int) code);
  }
}
