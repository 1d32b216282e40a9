package dev.ridethrough.sql;

import dev.ridethrough.core.plan.ErrorBudget;
import dev.ridethrough.core.plan.KafkaEnd;
import dev.ridethrough.core.plan.KafkaEndpoint;
import dev.ridethrough.core.plan.KafkaStart;
import dev.ridethrough.core.plan.UnknownSchemaAction;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and checks the kinds of value that the job file has. */
public final class Settings {
  /** A unit of a quantity, as a multiple of the base unit. */
  private record Unit(String suffix, long factor) {}

  private static final int MAX_SUBJECT_LENGTH = 1_000;
  private static final String NUMBER = "\\d{1,30}(?:\\.\\d{1,18})?";
  private static final Pattern QUANTITY = Pattern.compile("(" + NUMBER + ") ?([A-Za-z%]*)");
  private static final List<Unit> TIME_UNITS =
      List.of(
          new Unit("ms", 1),
          new Unit("s", 1000),
          new Unit("m", 60_000),
          new Unit("h", 3_600_000),
          new Unit("d", 86_400_000));
  private static final List<Unit> SIZE_UNITS =
      List.of(
          new Unit("B", 1),
          new Unit("KiB", 1L << 10),
          new Unit("MiB", 1L << 20),
          new Unit("GiB", 1L << 30),
          new Unit("TiB", 1L << 40));

  private Settings() {}

  /** Checks a job's or a query's name, which appears in URLs and metrics. */
  static String checkName(String name, DefinitionValue location) {
    if (!name.matches("\\w[\\w.-]*") || name.length() > Limits.MAX_NAME_LENGTH) {
      throw location.createError(
          "a name has 1 to %d ASCII letters, digits, '_', '-' or '.', and does not start with '-' or '.'"
              .formatted(Limits.MAX_NAME_LENGTH));
    }
    return name;
  }

  static long readInteger(DefinitionValue value, long minimum, long maximum) {
    String text = value.readText();
    if (!text.matches("\\d{1,18}")
        || Long.parseLong(text) < minimum
        || Long.parseLong(text) > maximum) {
      throw value.createError(
          "'%s' is not an integer from %d to %d".formatted(text, minimum, maximum));
    }
    return Long.parseLong(text);
  }

  static ZoneId readTimeZone(DefinitionValue value) {
    try {
      return ZoneId.of(value.readText());
    } catch (DateTimeException error) {
      throw value.createError(
          "'%s' is not a time zone such as UTC or Europe/London".formatted(value.readText()));
    }
  }

  static boolean readBoolean(DefinitionValue value) {
    if (!value.readText().matches("true|false")) {
      throw value.createError("'%s' is not true or false".formatted(value.readText()));
    }
    return Boolean.parseBoolean(value.readText());
  }

  static long readMillis(DefinitionValue value, long minimumMillis, long maximumMillis) {
    return readQuantity(value, TIME_UNITS, minimumMillis, maximumMillis);
  }

  static long readBytes(DefinitionValue value, long minimumBytes, long maximumBytes) {
    return readQuantity(value, SIZE_UNITS, minimumBytes, maximumBytes);
  }

  static String formatBytes(long byteCount) {
    return formatQuantity(byteCount, SIZE_UNITS);
  }

  static String formatMillis(long millis) {
    return formatQuantity(millis, TIME_UNITS);
  }

  static <E extends Enum<E>> E readChoice(DefinitionValue value, E[] choices) {
    String text = value.readText();
    List<String> names = Arrays.stream(choices).map(Settings::formatChoice).toList();
    if (!names.contains(text)) {
      throw value.createError("'%s' is not one of %s".formatted(text, String.join(", ", names)));
    }
    return choices[names.indexOf(text)];
  }

  public static String formatChoice(Enum<?> choice) {
    return choice.name().toLowerCase(Locale.ROOT);
  }

  static ErrorBudget readErrorBudget(DefinitionValue value) {
    if (!value.isMapping()) {
      return new ErrorBudget(readFraction(value), BigDecimal.ZERO);
    }
    value.checkKeys("relative", "absolute");
    return new ErrorBudget(
        value.findChild("relative").map(Settings::readFraction).orElse(BigDecimal.ZERO),
        value.findChild("absolute").map(Settings::readNumber).orElse(BigDecimal.ZERO));
  }

  static KafkaEndpoint readKafkaSource(DefinitionValue value) {
    return readKafkaKeys(
        value.checkKeys(
            "topic",
            "bootstrap_servers",
            "idle_timeout",
            "start",
            "end",
            "compacted",
            "schema_registry",
            "subject",
            "unknown_schema"));
  }

  static String readTopicName(DefinitionValue topic) {
    String name = topic.readText();
    if (!name.matches("(?!\\.{1,2}$)[\\w.-]{1,249}")) {
      throw topic.createError("'%s' is not a valid Kafka topic name".formatted(name));
    }
    if (name.startsWith("ridethrough.") || name.startsWith("__")) {
      throw topic.createError("topics that start with 'ridethrough.' or '__' are internal");
    }
    if (name.matches("ridethrough_(control|probe)")) {
      throw topic.createError(
          "'%s' collides with a topic that is internal, because Kafka equates '_' with '.'"
              .formatted(name));
    }
    return name;
  }

  /** The caller has checked the keys. */
  static KafkaEndpoint readKafkaKeys(DefinitionValue value) {
    String name = readTopicName(value.getChild("topic"));
    Optional<String> registryUrls =
        value.findChild("schema_registry").map(Settings::readRegistryUrls);
    for (String key : List.of("subject", "unknown_schema")) {
      if (registryUrls.isEmpty() && value.findChild(key).isPresent()) {
        throw value.getChild(key).createError("it needs schema_registry");
      }
    }
    Optional<KafkaStart> start = value.findChild("start").flatMap(Settings::readKafkaStart);
    return new KafkaEndpoint(
        name,
        value.findChild("bootstrap_servers").map(Settings::readServers).orElse(null),
        value
            .findChild("idle_timeout")
            .map(timeout -> readMillis(timeout, 100, Limits.MAX_WINDOW_MILLIS))
            .orElse(null),
        start.orElse(null),
        registryUrls.orElse(null),
        value.findChild("end").map(end -> readKafkaEnd(end, start)).orElse(null),
        value.findChild("subject").map(Settings::readSubject).orElse(null),
        value.findChild("compacted").map(Settings::readBoolean).orElse(false),
        value
            .findChild("unknown_schema")
            .map(action -> readChoice(action, UnknownSchemaAction.values()))
            .orElse(UnknownSchemaAction.PAUSE),
        null,
        value
            .findChild("skip_invalid")
            .map(Settings::readBoolean)
            .filter(isSet -> isSet)
            .orElse(null));
  }

  private static String readSubject(DefinitionValue value) {
    if (!value.readText().matches("\\P{Cc}{1," + MAX_SUBJECT_LENGTH + "}")) {
      throw value.createError(
          "a subject has at most %d characters, and no control character"
              .formatted(MAX_SUBJECT_LENGTH));
    }
    return value.readText();
  }

  private static Optional<KafkaStart> readKafkaStart(DefinitionValue value) {
    String text = value.readText();
    if (text.equals("earliest") || text.equals("latest")) {
      return Optional.of(KafkaStart.LATEST).filter(_ -> text.equals("latest"));
    }
    return Optional.of(new KafkaStart(readEpochMillis(value, "earliest, latest")));
  }

  private static KafkaEnd readKafkaEnd(DefinitionValue value, Optional<KafkaStart> start) {
    KafkaEnd end =
        value.readText().equals("latest")
            ? KafkaEnd.LATEST
            : new KafkaEnd(readEpochMillis(value, "latest"));
    if (start.isPresent()) {
      Long startMillis = start.get().timeMillis();
      Long endMillis = end.timeMillis();
      if (startMillis == null ? endMillis == null : endMillis != null && endMillis <= startMillis) {
        throw value.createError(
            "'%s' is not after start, so the job would read nothing".formatted(value.readText()));
      }
    }
    return end;
  }

  private static long readEpochMillis(DefinitionValue value, String otherChoices) {
    try {
      return Math.max(0, OffsetDateTime.parse(value.readText()).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException _) {
      throw value.createError(
          "'%s' is not %s or a time such as 2027-01-06T18:00:00Z"
              .formatted(value.readText(), otherChoices));
    }
  }

  private static String readRegistryUrls(DefinitionValue value) {
    String urls = value.readText();
    if (urls.contains("@")) {
      throw value.createError(
          "a job file holds no credentials; put basic.auth.user.info in the gateways'"
              + " --external-kafka-config file");
    }
    for (String url : urls.split(",", -1)) {
      if (!url.strip()
          .matches("https?://([a-zA-Z0-9.-]+|\\[[0-9a-fA-F:]+])(:\\d{1,5})?(/[\\w./:~-]*)?")) {
        throw value.createError("'%s' is not a URL such as https://registry:8081".formatted(url));
      }
    }
    return urls;
  }

  static String readServers(DefinitionValue value) {
    List<String> servers =
        Arrays.stream(value.readText().split(",", -1)).map(String::strip).toList();
    for (String server : servers) {
      if (!server.matches("[\\w.:\\[\\]-]+:\\d{1,5}")) {
        throw value.createError("'%s' is not of the form host:port".formatted(server));
      }
    }
    return String.join(",", servers);
  }

  private static BigDecimal readNumber(DefinitionValue value) {
    if (!value.readText().matches(NUMBER)) {
      throw value.createError("'%s' is not a number of at least 0".formatted(value.readText()));
    }
    return new BigDecimal(value.readText());
  }

  /** A number without a percent sign could be a fraction, a percentage or an absolute error. */
  private static BigDecimal readFraction(DefinitionValue value) {
    Matcher matcher = QUANTITY.matcher(value.readText());
    if (matcher.matches()) {
      BigDecimal fraction = new BigDecimal(matcher.group(1)).movePointLeft(2);
      if (fraction.signum() == 0 && matcher.group(2).matches("%?")) {
        return BigDecimal.ZERO;
      }
      if (matcher.group(2).equals("%") && fraction.compareTo(BigDecimal.ONE) <= 0) {
        return fraction;
      }
    }
    throw value.createError(
        "'%s' is not a percentage from 0%% to 100%%; write 0.5%%, 0, or {relative: 0.5%%, absolute: 100}"
            .formatted(value.readText()));
  }

  private static long readQuantity(
      DefinitionValue value, List<Unit> units, long minimum, long maximum) {
    String text = value.readText();
    Matcher matcher = QUANTITY.matcher(text.equals("0") ? "0" + units.getFirst().suffix : text);
    Optional<Unit> unit =
        matcher.matches()
            ? units.stream().filter(known -> known.suffix.equals(matcher.group(2))).findFirst()
            : Optional.empty();
    if (unit.isEmpty()) {
      throw value.createError(
          "'%s' is not a number followed by one of the units %s"
              .formatted(text, String.join(", ", units.stream().map(Unit::suffix).toList())));
    }
    BigDecimal quantity =
        new BigDecimal(matcher.group(1)).multiply(BigDecimal.valueOf(unit.get().factor));
    if (quantity.compareTo(BigDecimal.valueOf(minimum)) < 0
        || quantity.compareTo(BigDecimal.valueOf(maximum)) > 0) {
      throw value.createError(
          "'%s' is outside the range %s to %s"
              .formatted(text, formatQuantity(minimum, units), formatQuantity(maximum, units)));
    }
    return quantity.longValue();
  }

  private static String formatQuantity(long quantity, List<Unit> units) {
    Unit unit =
        units.reversed().stream()
            .filter(known -> quantity >= known.factor && quantity % known.factor == 0)
            .findFirst()
            .orElse(units.getFirst());
    return quantity / unit.factor + unit.suffix;
  }

  static String formatErrorBudget(ErrorBudget budget) {
    String percent = budget.relative().movePointRight(2).stripTrailingZeros().toPlainString();
    String relative = budget.relative().signum() == 0 ? "0" : percent + "%";
    return budget.absolute().signum() == 0
        ? relative
        : "{relative: %s, absolute: %s}"
            .formatted(relative, budget.absolute().stripTrailingZeros().toPlainString());
  }
}
