package dev.ridethrough.formats;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.Descriptors.DescriptorValidationException;
import com.google.protobuf.Descriptors.FileDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The schema with which a producer has written a message. Immutable. */
public sealed interface WriterSchema {
  /** The text of a schema, and the name by which other schemas refer to it. */
  record Document(String name, String text) {}

  record Avro(Schema schema) implements WriterSchema {}

  record Protobuf(FileDescriptor file) implements WriterSchema {}

  /** JSON is not validated against its schema. */
  record Json(ConnectTypes types) implements WriterSchema {}

  /** Parses the last of {@code documents}. Throws IllegalArgumentException if one is not JSON. */
  static WriterSchema parseJson(List<Document> documents) {
    try {
      Map<String, JsonNode> referencedByName = new LinkedHashMap<>();
      for (Document document : documents.subList(0, documents.size() - 1)) {
        referencedByName.put(document.name, JsonMapper.shared().readTree(document.text));
      }
      JsonNode root = JsonMapper.shared().readTree(documents.getLast().text);
      return new Json(ConnectTypes.fromJsonSchema(root, referencedByName));
    } catch (JacksonException e) {
      throw new IllegalArgumentException("its JSON Schema is not valid JSON", e);
    }
  }

  /**
   * Parses the last of {@code documents}, each of which follows those that it refers to. Throws
   * IllegalArgumentException if one is invalid.
   */
  static WriterSchema parseAvro(List<Document> documents) {
    Schema.Parser parser =
        new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
    try {
      documents.subList(0, documents.size() - 1).forEach(document -> parser.parse(document.text));
      return new Avro(parser.parse(documents.getLast().text));
    } catch (AvroRuntimeException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }

  /** The same for documents that are each a {@code FileDescriptorProto} in Base64. */
  static WriterSchema parseProtobuf(List<Document> documents) {
    SequencedMap<String, FileDescriptor> files = new LinkedHashMap<>();
    BuiltInProtobufFiles.FILES.forEach(file -> files.put(file.getName(), file));
    for (Document document : documents) {
      try {
        FileDescriptorProto.Builder proto =
            FileDescriptorProto.parseFrom(Base64.getDecoder().decode(document.text)).toBuilder();
        proto
            .setName(document.name)
            .getMessageTypeBuilderList()
            .forEach(WriterSchema::clearBuiltInEnums);
        // A type of any other unlisted file becomes a placeholder, which no column can read.
        FileDescriptor[] dependencies = files.values().toArray(FileDescriptor[]::new);
        files.putLast(document.name, FileDescriptor.buildFrom(proto.build(), dependencies, true));
      } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "it is no serialized descriptor; the registry must support format=serialized", e);
      } catch (DescriptorValidationException e) {
        throw new IllegalArgumentException(e.getMessage(), e);
      }
    }
    return new Protobuf(files.lastEntry().getValue());
  }

  /** Protobuf accepts a type from a missing file only if it is not declared to be an enum. */
  private static void clearBuiltInEnums(DescriptorProto.Builder message) {
    message.getNestedTypeBuilderList().forEach(WriterSchema::clearBuiltInEnums);
    message.getFieldBuilderList().stream()
        .filter(field -> field.getType() == FieldDescriptorProto.Type.TYPE_ENUM)
        .filter(field -> field.getTypeName().matches("\\.?google\\.(?!protobuf\\.|type\\.).*"))
        .forEach(field -> field.clearType().clearDefaultValue().clearOptions());
  }
}
