package dev.ridethrough.core.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.ridethrough.core.plan.Expression.Call;
import dev.ridethrough.core.plan.Expression.Literal;
import dev.ridethrough.core.plan.Expression.Operator;
import dev.ridethrough.core.plan.SlidingWindow;
import dev.ridethrough.core.plan.WindowSpec;
import dev.ridethrough.core.time.ZoneSnapshot;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions of one exact value whose other operands are literals, which are prepared once. */
public final class CompiledFunctions {
  /** RE2/J expands each counted repetition, and has no limit of its own on nested ones. */
  private static final long MAX_EXPANDED_PATTERN_LENGTH = 100_000;

  private static final int MAX_PATTERN_LENGTH = 1_000;
  private static final Pattern REPETITION = Pattern.compile("\\{(?:\\d*,)?(\\d{1,4}),?\\}");

  /** A function of a value that is neither NULL nor uncertain. */
  interface Function {
    @Nullable Object applyFunction(Object value);
  }

  private CompiledFunctions() {}

  /** Throws IllegalArgumentException, with a message for users, if a literal is invalid. */
  public static void checkLiterals(Call call) {
    compileFunction(call);
  }

  /** Returns null for another operator. */
  static @Nullable Function compileFunction(Call call) {
    LongUnaryOperator timeFunction = compileTimeFunction(call);
    if (timeFunction != null) {
      return time ->
          BigDecimal.valueOf(timeFunction.applyAsLong(((BigDecimal) time).longValueExact()));
    }
    return switch (call.operator()) {
      case TRIM -> compileTrim(getText(call, 1), getText(call, 2));
      case SPLIT_INDEX -> compileSplit(getText(call, 1), Integer.parseInt(getText(call, 2)));
      case REGEXP_EXTRACT ->
          compileExtraction(getText(call, 1), Integer.parseInt(getText(call, 2)));
      case DATE_FORMAT -> compileDateFormat(getText(call, 1));
      default -> null;
    };
  }

  /** Returns a function from a timestamp to a timestamp, or null for another operator. */
  static @Nullable LongUnaryOperator compileTimeFunction(Call call) {
    return switch (call.operator()) {
      case AT_TIME_ZONE -> {
        ZoneSnapshot zone = ZoneSnapshot.decodeText(getText(call, 1));
        yield millis -> millis + zone.getOffsetMillis(millis);
      }
      case FROM_TIME_ZONE -> {
        ZoneSnapshot zone = ZoneSnapshot.decodeText(getText(call, 1));
        yield millis ->
            millis - 1000L * zone.rules().getOffset(toLocalTime(millis)).getTotalSeconds();
      }
      case WINDOW_START, WINDOW_END -> {
        long sizeMillis = Long.parseLong(getText(call, 1));
        String zoneText = ((Literal) call.operands().get(3)).text();
        WindowSpec window =
            new SlidingWindow(
                sizeMillis,
                sizeMillis,
                Long.parseLong(getText(call, 2)),
                zoneText == null ? null : ZoneSnapshot.decodeText(zoneText));
        int indexOffset = call.operator() == Operator.WINDOW_END ? 1 : 0;
        yield millis -> window.getSliceBoundary(window.getSliceIndex(millis) + indexOffset);
      }
      default -> null;
    };
  }

  private static Function compileTrim(String characters, String side) {
    return value -> {
      String text = (String) value;
      int start = 0;
      int end = text.length();
      while (!side.equals("TRAILING")
          && start < end
          && characters.indexOf(text.codePointAt(start)) >= 0) {
        start = text.offsetByCodePoints(start, 1);
      }
      while (!side.equals("LEADING")
          && start < end
          && characters.indexOf(text.codePointBefore(end)) >= 0) {
        end = text.offsetByCodePoints(end, -1);
      }
      return text.substring(start, end);
    };
  }

  /** As in Flink, an empty text has no part. */
  private static Function compileSplit(String separator, int partIndex) {
    if (separator.isEmpty()) {
      throw new IllegalArgumentException("the separator is empty");
    }
    return value -> {
      String text = (String) value;
      int start = 0;
      for (int index = 0; index < partIndex; index++) {
        int separatorIndex = text.indexOf(separator, start);
        if (separatorIndex < 0) {
          return null;
        }
        start = separatorIndex + separator.length();
      }
      int end = text.indexOf(separator, start);
      return text.isEmpty() ? null : text.substring(start, end < 0 ? text.length() : end);
    };
  }

  /** RE2/J takes time that is linear in the text, so no pattern can stall a node. */
  private static Function compileExtraction(String regex, int groupIndex) {
    double expandedLength = regex.length();
    for (Matcher repetition = REPETITION.matcher(regex); repetition.find(); ) {
      boolean followsGroup = repetition.start() > 0 && regex.charAt(repetition.start() - 1) == ')';
      int count = Math.max(1, Integer.parseInt(repetition.group(1)));
      expandedLength = followsGroup ? expandedLength * count : expandedLength + count;
    }
    if (regex.length() > MAX_PATTERN_LENGTH || expandedLength > MAX_EXPANDED_PATTERN_LENGTH) {
      throw new IllegalArgumentException(
          "the pattern has more than %d characters, or more than %d with its counted repetitions"
              .formatted(MAX_PATTERN_LENGTH, MAX_EXPANDED_PATTERN_LENGTH));
    }
    Pattern pattern;
    try {
      pattern = Pattern.compile(regex);
    } catch (PatternSyntaxException error) {
      throw new IllegalArgumentException(
          error.getMessage() + "; the syntax is RE2, without lookaround or backreferences", error);
    }
    if (groupIndex > pattern.groupCount()) {
      throw new IllegalArgumentException(
          "the pattern has %d groups, and so no group %d"
              .formatted(pattern.groupCount(), groupIndex));
    }
    return text -> {
      Matcher matcher = pattern.matcher((String) text);
      return matcher.find() ? matcher.group(groupIndex) : null;
    };
  }

  private static Function compileDateFormat(String pattern) {
    DateTimeFormatter formatter = DateTimeFormatter.ofPattern(pattern, Locale.US);
    try {
      var _ = formatter.format(toLocalTime(0));
    } catch (DateTimeException error) {
      throw new IllegalArgumentException(
          "the pattern '%s' needs more than a local time".formatted(pattern), error);
    }
    return time -> {
      try {
        return formatter.format(toLocalTime(((BigDecimal) time).longValueExact()));
      } catch (DateTimeException _) {
        throw new ArithmeticException("the time does not fit the pattern");
      }
    };
  }

  private static LocalDateTime toLocalTime(long millis) {
    return LocalDateTime.ofInstant(Instant.ofEpochMilli(millis), ZoneOffset.UTC);
  }

  private static String getText(Call call, int operandIndex) {
    if (call.operands().get(operandIndex) instanceof Literal(String text, _) && text != null) {
      return text;
    }
    throw new IllegalArgumentException(
        "the operand with index=%d of %s is no constant".formatted(operandIndex, call.operator()));
  }
}
