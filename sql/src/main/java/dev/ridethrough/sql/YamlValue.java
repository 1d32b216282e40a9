package dev.ridethrough.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.ScalarStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.exceptions.YamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * A node of the job file, with its location for error messages.
 *
 * @param path the keys that lead to the node, joined by dots; empty for the root
 * @param lineNumber the line of the node's key
 */
record YamlValue(String document, Node node, String path, int lineNumber) {
  /** An anchor, a tag and comments may precede the line of a block scalar's indicator. */
  private static final Pattern BLOCK_HEADER =
      Pattern.compile("(?m)^(?:[ \\t]*+[&!]\\S*+){0,2}[ \\t]*+[>|][^\\n]*+\\n");

  /** Text whose first line is line {@code firstLineNumber} of the job file. */
  record LocatedText(String text, int firstLineNumber) {}

  static YamlValue parseDocument(String text) {
    String document = text.replaceAll("\\r\\n?", "\n");
    // The library fails on a surrogate pair that spans two buffers.
    LoadSettings settings = LoadSettings.builder().setBufferSize(document.length() + 1).build();
    try {
      Node root =
          new Compose(settings)
              .composeString(document)
              .orElseThrow(() -> new JobFileException(1, "the job file is empty"));
      return new YamlValue(document, root, "", getLineNumber(root));
    } catch (MarkedYamlEngineException error) {
      throw new JobFileException(
          error.getProblemMark().map(Mark::getLine).orElse(0) + 1,
          "invalid YAML: " + error.getProblem());
    } catch (YamlEngineException error) {
      throw new JobFileException(1, "invalid YAML: " + error.getMessage());
    } catch (StackOverflowError error) {
      throw new JobFileException(1, "invalid YAML: the document is nested too deeply");
    }
  }

  JobFileException createError(String cause) {
    return new JobFileException(lineNumber, path.isEmpty() ? cause : path + ": " + cause);
  }

  boolean isEmptyText() {
    return node instanceof ScalarNode scalar && scalar.getValue().isEmpty();
  }

  boolean isMapping() {
    return node instanceof MappingNode;
  }

  /** Returns the entries of a mapping in file order. */
  Map<String, YamlValue> readEntries() {
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping of keys to values");
    }
    Map<String, YamlValue> entries = new LinkedHashMap<>();
    for (NodeTuple tuple : mapping.getValue()) {
      int keyLineNumber = getLineNumber(tuple.getKeyNode());
      String key = new YamlValue(document, tuple.getKeyNode(), path, keyLineNumber).readText();
      String childPath = path.isEmpty() ? key : path + "." + key;
      YamlValue child = new YamlValue(document, tuple.getValueNode(), childPath, keyLineNumber);
      if (entries.put(key, child) != null) {
        throw child.createError("the key appears twice");
      }
    }
    return entries;
  }

  /** Refuses a mapping that has any other key. */
  YamlValue checkKeys(String... allowedKeys) {
    readEntries()
        .forEach(
            (key, child) -> {
              if (!List.of(allowedKeys).contains(key)) {
                throw child.createError(
                    "unknown key; the keys here are " + String.join(", ", allowedKeys));
              }
            });
    return this;
  }

  Optional<YamlValue> findChild(String key) {
    return Optional.ofNullable(readEntries().get(key));
  }

  YamlValue getChild(String key) {
    return findChild(key).orElseThrow(() -> createError("the key '" + key + "' is missing"));
  }

  List<YamlValue> readElements() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError("expected a list, such as [a, b]");
    }
    return sequence.getValue().stream()
        .map(element -> new YamlValue(document, element, path, getLineNumber(element)))
        .toList();
  }

  String readText() {
    if (!(node instanceof ScalarNode scalar) || scalar.getValue().isEmpty()) {
      throw createError("expected a single value");
    }
    return scalar.getValue();
  }

  /**
   * Returns a scalar with the line breaks that it has in the file outside SQL quotes. YAML folds
   * them into spaces, which loses line numbers and lets a SQL {@code --} comment swallow the lines
   * after it.
   */
  LocatedText readUnfoldedText() {
    String foldedText = readText();
    String text =
        document.substring(
            document.offsetByCodePoints(0, node.getStartMark().orElseThrow().getIndex()),
            document.offsetByCodePoints(0, node.getEndMark().orElseThrow().getIndex()));
    ScalarStyle style = ((ScalarNode) node).getScalarStyle();
    if (style == ScalarStyle.FOLDED || style == ScalarStyle.LITERAL) {
      int start = BLOCK_HEADER.matcher(text).results().findFirst().orElseThrow().end();
      return new LocatedText(
          QueryText.foldQuotedTokens(text.substring(start), foldedText),
          getLineNumber(node) + (int) text.substring(0, start).lines().count());
    }
    if (text.contains("\n") && foldedText.contains("--")) {
      throw createError("YAML joins these lines, so '--' would end the query; write 'sql: |'");
    }
    return new LocatedText(QueryText.foldQuotedTokens(text, foldedText), getLineNumber(node));
  }

  private static int getLineNumber(Node node) {
    return node.getStartMark().orElseThrow().getLine() + 1;
  }
}
