package dev.ridethrough.sql;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
record YamlValue(String document, Node node, String path, int lineNumber)
    implements DefinitionValue {
  /** An anchor, a tag and comments may precede the line of a block scalar's indicator. */
  private static final Pattern BLOCK_HEADER =
      Pattern.compile("(?m)^(?:[ \\t]*+[&!]\\S*+){0,2}[ \\t]*+[>|][^\\n]*+\\n");

  private static final String JOINED_COMMENT_MESSAGE =
      "YAML joins the line after a '--' comment to that comment, which gives another query;"
          + " write 'sql: |'";

  static YamlValue parseDocument(String text) {
    String document = text.replaceAll("\\r\\n?", "\n");
    // The library fails on a surrogate pair that spans two buffers.
    LoadSettings settings = LoadSettings.builder().setBufferSize(document.length() + 1).build();
    try {
      Node root =
          new Compose(settings)
              .composeString(document)
              .orElseThrow(
                  () ->
                      new JobFileException(SqlErrorCode.SYNTAX_ERROR, 1, "the job file is empty"));
      return new YamlValue(document, root, "", getLineNumber(root));
    } catch (MarkedYamlEngineException error) {
      throw new JobFileException(
          SqlErrorCode.SYNTAX_ERROR,
          error.getProblemMark().map(Mark::getLine).orElse(0) + 1,
          "invalid YAML: " + error.getProblem());
    } catch (YamlEngineException error) {
      throw new JobFileException(
          SqlErrorCode.SYNTAX_ERROR, 1, "invalid YAML: " + error.getMessage());
    } catch (StackOverflowError error) {
      throw new JobFileException(
          SqlErrorCode.LIMIT_EXCEEDED, 1, "invalid YAML: the document is nested too deeply");
    }
  }

  @Override
  public SourceLocation getLocation() {
    return new SourceLocation(path, lineNumber);
  }

  @Override
  public boolean isList() {
    return node instanceof SequenceNode;
  }

  @Override
  public boolean isEmptyText() {
    return node instanceof ScalarNode scalar && scalar.getValue().isEmpty();
  }

  @Override
  public boolean isMapping() {
    return node instanceof MappingNode;
  }

  @Override
  public Map<String, DefinitionValue> readEntries() {
    if (!(node instanceof MappingNode mapping)) {
      throw createError("expected a mapping of keys to values");
    }
    Map<String, DefinitionValue> entries = new LinkedHashMap<>();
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

  @Override
  public List<DefinitionValue> readElements() {
    if (!(node instanceof SequenceNode sequence)) {
      throw createError("expected a list, such as [a, b]");
    }
    return sequence.getValue().stream()
        .<DefinitionValue>map(
            element -> new YamlValue(document, element, path, getLineNumber(element)))
        .toList();
  }

  @Override
  public String readText() {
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
  @Override
  public SqlText readSql() {
    String foldedText = readText();
    Ambiguity ambiguity =
        foldedText.contains("--") ? new Ambiguity(foldedText, JOINED_COMMENT_MESSAGE) : null;
    String text =
        document.substring(
            document.offsetByCodePoints(0, node.getStartMark().orElseThrow().getIndex()),
            document.offsetByCodePoints(0, node.getEndMark().orElseThrow().getIndex()));
    ScalarStyle style = ((ScalarNode) node).getScalarStyle();
    if (style == ScalarStyle.FOLDED || style == ScalarStyle.LITERAL) {
      int start = BLOCK_HEADER.matcher(text).results().findFirst().orElseThrow().end();
      return new SqlText(
          QueryText.foldQuotedTokens(text.substring(start), foldedText),
          getLineNumber(node) + (int) text.substring(0, start).lines().count(),
          ambiguity);
    }
    if (text.contains("\n") && ambiguity != null) {
      throw createError("YAML joins these lines, so '--' would end the query; write 'sql: |'");
    }
    return new SqlText(
        QueryText.foldQuotedTokens(text, foldedText), getLineNumber(node), ambiguity);
  }

  private static int getLineNumber(Node node) {
    return node.getStartMark().orElseThrow().getLine() + 1;
  }
}
