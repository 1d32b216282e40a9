package dev.ridethrough.benchmarks.interfaces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import dev.ridethrough.generator.ReadingBatch;
import dev.ridethrough.verification.cluster.MockRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.StringJoiner;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.io.Encoder;
import org.apache.avro.io.EncoderFactory;

/** The encodings of one reading as a Kafka message. */
enum MessageFormat {
  JSON,
  /** Has further fields, in an object and an array. */
  NESTED_JSON,
  REGISTRY_JSON,
  AVRO,
  PROTOBUF;

  private static final List<String> FIELD_NAMES =
      List.of("meter_id", "feeder_id", "district_id", "ts", "energy_wh");

  /** Returns the job's columns, of which the last is in {@link #NESTED_JSON} alone. */
  String formatColumns() {
    return "{meter_id: BIGINT, feeder_id: INT, district_id: INT, ts: TIMESTAMP, energy_wh: BIGINT%s}"
        .formatted(this == NESTED_JSON ? ", quality.volts.1: INT" : "");
  }

  /** Registers the format's schema, if it has one, and returns the start of each message. */
  byte[] registerSchema(MockRegistry registry) {
    return switch (this) {
      case JSON, NESTED_JSON -> new byte[0];
      case REGISTRY_JSON -> registry.registerSchema("JSON", "{}");
      case AVRO -> {
        var fields = SchemaBuilder.record("Reading").fields();
        FIELD_NAMES.forEach(fields::requiredLong);
        yield registry.registerSchema("AVRO", fields.endRecord().toString());
      }
      case PROTOBUF -> {
        DescriptorProto.Builder type = DescriptorProto.newBuilder().setName("Reading");
        for (String name : FIELD_NAMES) {
          type.addFieldBuilder()
              .setName(name)
              .setNumber(type.getFieldCount())
              .setType(FieldDescriptorProto.Type.TYPE_SINT64);
        }
        byte[] file =
            FileDescriptorProto.newBuilder()
                .setSyntax("proto3")
                .addMessageType(type)
                .build()
                .toByteArray();
        yield registry.registerSchema("PROTOBUF", Base64.getEncoder().encodeToString(file));
      }
    };
  }

  byte[] encodeMessage(byte[] prefix, ReadingBatch batch, int row) {
    long[] values = {
      batch.meterIds[row],
      batch.feederIds[row],
      batch.districtIds[row],
      batch.timesMillis[row],
      batch.energiesWh[row]
    };
    ByteArrayOutputStream output = new ByteArrayOutputStream(160);
    try {
      output.write(prefix);
      switch (this) {
        case AVRO -> writeAvro(values, output);
        case PROTOBUF -> writeProtobuf(values, output);
        default -> output.write(formatJson(values).getBytes(UTF_8));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toByteArray();
  }

  private String formatJson(long[] values) {
    StringJoiner json = new StringJoiner(",", "{", "}");
    for (int index = 0; index < values.length; index++) {
      json.add('"' + FIELD_NAMES.get(index) + "\":" + values[index]);
    }
    return (this == NESTED_JSON ? json.add("\"quality\":{\"volts\":[229,231],\"ok\":true}") : json)
        .toString();
  }

  private static void writeAvro(long[] values, OutputStream output) throws IOException {
    Encoder encoder = EncoderFactory.get().directBinaryEncoder(output, null);
    for (long value : values) {
      encoder.writeLong(value);
    }
  }

  private static void writeProtobuf(long[] values, OutputStream output) throws IOException {
    // The message indexes of the file's first type.
    output.write(0);
    CodedOutputStream encoder = CodedOutputStream.newInstance(output, 64);
    for (int index = 0; index < values.length; index++) {
      if (values[index] != 0) {
        encoder.writeSInt64(index + 1, values[index]);
      }
    }
    encoder.flush();
  }
}
