package dev.ridethrough.formats;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Removes a declared currency symbol from an amount, with the formatting that accompanies it. */
final class CurrencyAmounts {
  private final Pattern amount;
  private final Pattern groupedNumber;
  private final String groupSeparator;

  CurrencyAmounts(String symbol, char decimalSeparator) {
    // \h includes the no-break spaces that spreadsheets write.
    amount =
        Pattern.compile(
            "(?<sign>[+-]?)\\h*(?:%1$s\\h*(?<after>.+)|(?<before>.+?)\\h*%1$s)"
                .formatted(Pattern.quote(symbol)));
    groupSeparator = decimalSeparator == ',' ? "[.\\h]" : "[,\\h]";
    // Without a fraction, 1,234 may be a decimal comma that the job has not declared.
    groupedNumber =
        Pattern.compile(
            "[+-]?\\d{1,3}(?:(?:%1$s\\d{3}){1,8}[%2$s]\\d+|(?:%1$s\\d{3}){2,8})"
                .formatted(groupSeparator, decimalSeparator));
  }

  /** Returns the signed number in {@code text}, or {@code text} if it lacks the symbol. */
  String extractNumber(String text) {
    boolean isParenthesized = text.startsWith("(") && text.endsWith(")");
    Matcher match = amount.matcher(isParenthesized ? text.substring(1, text.length() - 1) : text);
    if (!match.matches()) {
      return text;
    }
    String number = match.group(match.group("after") == null ? "before" : "after");
    return (isParenthesized ? "-" : "")
        + match.group("sign")
        + (groupedNumber.matcher(number).matches()
            ? number.replaceAll(groupSeparator, "")
            : number);
  }
}
