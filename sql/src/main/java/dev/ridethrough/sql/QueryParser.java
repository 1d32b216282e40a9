package dev.ridethrough.sql;

import dev.ridethrough.core.plan.Column;
import dev.ridethrough.core.plan.SourcePlan;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.calcite.avatica.util.Casing;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.parser.SqlParseException;
import org.apache.calcite.sql.parser.SqlParser;
import org.apache.calcite.sql.validate.SqlConformanceEnum;

/** Parses SQL with Calcite, after adapting the tokens that its grammar would refuse. */
final class QueryParser {
  private static final SqlParser.Config CONFIG =
      SqlParser.config()
          .withUnquotedCasing(Casing.UNCHANGED)
          .withConformance(SqlConformanceEnum.LENIENT);

  /** Reserved words that are common names. They are quoted unless they are used as keywords. */
  private static final Set<String> COMMON_NAMES =
      Set.of(
          ("avg condition count date day element first hour language last local max measures member"
                  + " method min minute module month open close offset parameter percent period"
                  + " position power rank result scope second start sum system time timestamp"
                  + " trigger user value values year")
              .split(" "));

  private QueryParser() {}

  static SqlNode parseQuery(String sql, SourcePlan source) {
    try {
      return SqlParser.create(rewriteTokens(sql), CONFIG).parseStmt();
    } catch (SqlParseException error) {
      if (error.getPos() == null) {
        throw error.getCause() instanceof StackOverflowError
            ? new QueryException(
                SqlErrorCode.LIMIT_EXCEEDED,
                0,
                "an expression has more than %d levels".formatted(Limits.MAX_NESTING_DEPTH))
            : new QueryException(
                SqlErrorCode.SYNTAX_ERROR, 0, "syntax error: " + error.getMessage());
      }
      int lineIndex = error.getPos().getLineNum() - 1;
      String cause =
          String.valueOf(error.getMessage())
              .lines()
              .findFirst()
              .orElse("")
              .replaceFirst(" at line \\d+, column \\d+", "");
      String line = sql.lines().skip(Math.max(0, lineIndex)).findFirst().orElse("");
      throw new QueryException(
          SqlErrorCode.SYNTAX_ERROR,
          lineIndex,
          "syntax error: " + cause + describeReservedName(line, source));
    }
  }

  /** Keeps every line break, so that Calcite's line numbers stay valid. */
  private static String rewriteTokens(String sql) {
    StringBuilder rewritten = new StringBuilder();
    Matcher matcher = QueryText.TOKEN.matcher(sql);
    String previousToken = "";
    int depth = 0;
    while (matcher.find()) {
      String token = matcher.group();
      depth += token.equals("(") ? 1 : token.equals(")") ? -1 : 0;
      if (depth > Limits.MAX_NESTING_DEPTH) {
        throw new QueryException(
            SqlErrorCode.LIMIT_EXCEEDED,
            QueryText.findLineIndex(sql, matcher),
            "parentheses are nested more than %d deep".formatted(Limits.MAX_NESTING_DEPTH));
      }
      String replacement =
          rewriteToken(previousToken, token, findNextCharacter(sql, matcher.end()));
      matcher.appendReplacement(rewritten, Matcher.quoteReplacement(replacement));
      previousToken = token;
    }
    return matcher.appendTail(rewritten).toString().replaceFirst(";\\s*$", "");
  }

  private static String rewriteToken(String previousToken, String token, char nextCharacter) {
    if (token.length() > 1 && token.startsWith("`")) {
      return '"' + token.substring(1, token.length() - 1).replace("\"", "\"\"") + '"';
    }
    boolean keyword =
        nextCharacter == '('
            || nextCharacter == '\''
            || Character.isDigit(nextCharacter)
            || previousToken.matches("(?is)'.*|\\d+|nulls|fetch|to");
    return !keyword && COMMON_NAMES.contains(token.toLowerCase(Locale.ROOT))
        ? '"' + token + '"'
        : token;
  }

  private static char findNextCharacter(String sql, int fromIndex) {
    int index = fromIndex;
    while (index < sql.length() && Character.isWhitespace(sql.charAt(index))) {
      index++;
    }
    return index < sql.length() ? sql.charAt(index) : ' ';
  }

  private static String describeReservedName(String line, SourcePlan source) {
    var metadata = SqlParser.create("", CONFIG).getMetadata();
    return Stream.concat(Stream.of(source.name()), source.columns().stream().map(Column::name))
        .filter(name -> !COMMON_NAMES.contains(name.toLowerCase(Locale.ROOT)))
        .filter(name -> metadata.isReservedWord(name.toUpperCase(Locale.ROOT)))
        .filter(name -> line.matches("(?i).*(?<![`\"])\\b" + Pattern.quote(name) + "\\b.*"))
        .findFirst()
        .map(name -> " %s is a reserved word; write the name as `%s`".formatted(name, name))
        .orElse("");
  }
}
