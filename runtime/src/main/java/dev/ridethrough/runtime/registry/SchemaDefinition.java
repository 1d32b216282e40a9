package dev.ridethrough.runtime.registry;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.formats.WriterSchema.Document;
import java.util.List;
import java.util.function.ObjLongConsumer;

/** The text of a schema, after that of its references. */
record SchemaDefinition(String type, String contextPrefix, List<Document> documents) {
  /** Throws IllegalArgumentException if the type is not supported or a document is invalid. */
  WriterSchema parseSchema() {
    return switch (type) {
      case "AVRO" -> WriterSchema.parseAvro(documents);
      case "PROTOBUF" -> WriterSchema.parseProtobuf(documents);
      case "JSON" -> WriterSchema.parseJson(documents);
      default -> throw new IllegalArgumentException("its type is not AVRO, PROTOBUF or JSON");
    };
  }

  /**
   * Passes the definition's fingerprints to {@code binder}. Ledgers store them, so they must not
   * change. Earlier releases read no references of a JSON Schema, so those have their own.
   */
  void bindFingerprints(String name, ObjLongConsumer<String> binder) {
    int referenceCount = type.equals("JSON") ? documents.size() - 1 : 0;
    binder.accept(name, hashDocuments(documents.subList(referenceCount, documents.size())));
    if (referenceCount > 0) {
      binder.accept(name + " or its references", hashDocuments(documents));
    }
  }

  private long hashDocuments(List<Document> selected) {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putString(type);
    selected.forEach(document -> hash.putString(document.text()));
    return hash.getAsLong();
  }

  long countCharacters() {
    return documents.stream().mapToLong(document -> document.text().length()).sum();
  }
}
