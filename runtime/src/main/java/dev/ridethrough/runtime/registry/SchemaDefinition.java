package dev.ridethrough.runtime.registry;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.ridethrough.formats.WriterSchema;
import dev.ridethrough.formats.WriterSchema.Document;
import java.util.List;

/** The text of a schema, after that of its references. */
record SchemaDefinition(String type, String contextPrefix, List<Document> documents) {
  /** Throws IllegalArgumentException if the type is not supported or a document is invalid. */
  WriterSchema parseSchema() {
    return switch (type) {
      case "AVRO" -> WriterSchema.parseAvro(documents);
      case "PROTOBUF" -> WriterSchema.parseProtobuf(documents);
      case "JSON" -> WriterSchema.parseJson(documents.getLast());
      default -> throw new IllegalArgumentException("its type is not AVRO, PROTOBUF or JSON");
    };
  }

  /** Ledgers store this hash, so its definition must not change. */
  long computeFingerprint() {
    HashStream64 hash = Hashing.xxh3_64().hashStream().putString(type);
    documents.forEach(document -> hash.putString(document.text()));
    return hash.getAsLong();
  }

  long countCharacters() {
    return documents.stream().mapToLong(document -> document.text().length()).sum();
  }
}
