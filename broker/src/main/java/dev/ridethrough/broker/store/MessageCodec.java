package dev.ridethrough.broker.store;

import dev.ridethrough.broker.ordered.StoreIntegrity;
import dev.ridethrough.broker.store.StoreMessage.Append;
import dev.ridethrough.broker.store.StoreMessage.AppendReply;
import dev.ridethrough.broker.store.StoreMessage.Fetch;
import dev.ridethrough.broker.store.StoreMessage.FetchReply;
import dev.ridethrough.broker.store.StoreMessage.Gap;
import dev.ridethrough.broker.store.StoreMessage.Inventory;
import dev.ridethrough.broker.store.StoreMessage.Offer;
import dev.ridethrough.broker.store.StoreMessage.Push;
import dev.ridethrough.broker.store.StoreMessage.RelayedInventory;
import dev.ridethrough.broker.store.StoreMessage.Subscribe;
import dev.ridethrough.broker.store.StoreMessage.Unsubscribe;
import dev.ridethrough.broker.store.StoreMessage.UsageReply;
import dev.ridethrough.broker.store.StoreMessage.UsageRequest;
import dev.ridethrough.core.codec.ByteReader;
import dev.ridethrough.core.codec.ByteWriter;
import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.log.InputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Encodes several messages as one transport message: a version, the length of the messages' fields,
 * those fields, and then the messages' entries. Decoding does not copy entries.
 */
final class MessageCodec {
  private static final Logger LOGGER = LoggerFactory.getLogger(MessageCodec.class);
  private static final int VERSION = 2;
  private static final int MAX_PREFIX_BYTES = 6;
  private static final int APPEND = 0;
  private static final int APPEND_REPLY = 1;
  private static final int SUBSCRIBE = 2;
  private static final int UNSUBSCRIBE = 3;
  private static final int OFFER = 4;
  private static final int PUSH = 5;
  private static final int INVENTORY = 6;
  private static final int FETCH = 7;
  private static final int FETCH_REPLY = 8;
  private static final int USAGE_REQUEST = 9;
  private static final int USAGE_REPLY = 10;
  private static final int RELAYED_INVENTORY = 11;

  private final ByteWriter fields = new ByteWriter();
  private final List<Entry> entries = new ArrayList<>();
  private int entryBytes;

  /** Returns no messages if {@code buffer} is malformed. Their entries refer to it. */
  static List<StoreMessage> decodeMessages(String senderAddress, SharedBuffer buffer) {
    try {
      ByteReader prefixReader =
          copyRange(buffer, 0, Math.min(MAX_PREFIX_BYTES, buffer.getByteCount()));
      prefixReader.checkVersion("store message", VERSION);
      int fieldBytes = prefixReader.readVarInt();
      ByteReader reader = copyRange(buffer, prefixReader.getPosition(), fieldBytes);
      EntrySection section = new EntrySection(buffer, prefixReader.getPosition() + fieldBytes);
      List<StoreMessage> messages = new ArrayList<>();
      while (reader.getRemainingBytes() > 0) {
        messages.add(readMessage(reader, () -> section.readEntries(reader.readVarInt())));
      }
      return messages;
    } catch (FormatException cause) {
      LOGGER.warn("Dropped a message from {}: {}", senderAddress, cause.getMessage());
      return List.of();
    }
  }

  int getByteCount() {
    return fields.getLength() + entryBytes;
  }

  /** Encodes the fields at once, so the caller may modify the message's sets afterwards. */
  void addMessage(StoreMessage message) {
    switch (message) {
      case Append append -> {
        fields.writeByte(APPEND).writeLong(append.frameId()).writeVarLong(append.metadataVersion());
        fields.writeByte(append.otherCopyCount());
        addEntries(append.entries());
      }
      case AppendReply reply ->
          fields
              .writeByte(APPEND_REPLY)
              .writeLong(reply.frameId())
              .writeBoolean(reply.isSynced())
              .writeLong(reply.offset());
      case Subscribe request -> {
        fields.writeByte(SUBSCRIBE).writeLong(request.cursorId()).writeVarLong(request.epoch());
        request.partition().writeTo(fields);
        fields.writeLong(request.start().offset()).writeLong(request.start().timeMillis());
        fields.writeLong(request.maxTimeMillis()).writeBoolean(request.isReplay());
        fields.writeVarLong(request.receivedBytes()).writeVarLong(request.limitBytes());
        fields.writeBoolean(request.lingers());
        request.receivedIds().writeTo(fields);
      }
      case Unsubscribe request -> fields.writeByte(UNSUBSCRIBE).writeLong(request.cursorId());
      case Offer offer -> {
        fields.writeByte(OFFER).writeLong(offer.cursorId()).writeVarLong(offer.epoch());
        offer.ids().writeTo(fields.writeBoolean(offer.hasCaughtUp()));
      }
      case Push push -> {
        fields.writeByte(PUSH).writeLong(push.cursorId()).writeVarLong(push.epoch());
        fields.writeVarLong(push.startBytes());
        addEntries(push.entries());
      }
      case Inventory inventory -> writeInventory(fields.writeByte(INVENTORY), inventory);
      case RelayedInventory relayed -> {
        fields.writeByte(RELAYED_INVENTORY).writeString(relayed.peerAddress());
        fields.writeBoolean(relayed.isForwarded()).writeBoolean(relayed.requestsRelay());
        writeInventory(fields, relayed.inventory());
      }
      case Fetch fetch -> {
        fields.writeByte(FETCH).writeLong(fetch.requestId());
        fields.writeList(
            fetch.gaps(),
            gap ->
                gap.ids().writeTo(gap.partition().writeTo(fields).writeLong(gap.trimTimeMillis())));
      }
      case FetchReply reply -> {
        fields.writeByte(FETCH_REPLY).writeLong(reply.requestId());
        fields.writeBoolean(reply.isLast()).writeVarLong(reply.finishedGapCount());
        addEntries(reply.entries());
      }
      case UsageRequest request ->
          fields
              .writeByte(USAGE_REQUEST)
              .writeLong(request.requestId())
              .writeVarLong(request.topicId())
              .writeVarLong(request.partitionCount());
      case UsageReply reply ->
          fields
              .writeByte(USAGE_REPLY)
              .writeLong(reply.requestId())
              .writeVarLong(reply.usableBytes())
              .writeList(reply.partitionBytes(), fields::writeVarLong);
    }
  }

  /** Call it once. The message takes over the references that {@link #addMessage} has retained. */
  MessageParts encodeMessages() {
    ByteWriter prefix = new ByteWriter(MAX_PREFIX_BYTES + fields.getLength());
    prefix.writeByte(VERSION).writeVarLong(fields.getLength());
    prefix.writeRawBytes(fields.getBuffer(), 0, fields.getLength());
    MessageParts message = new MessageParts(prefix.toByteArray(), entries);
    entries.forEach(entry -> entry.buffer().releaseBuffer());
    return message;
  }

  private void addEntries(List<Entry> addedEntries) {
    entries.addAll(addedEntries);
    addedEntries.forEach(entry -> entry.buffer().retainBuffer());
    entryBytes += Entry.sumBytes(addedEntries);
    fields.writeVarLong(entryBytes);
  }

  private static void writeInventory(ByteWriter writer, Inventory inventory) {
    writer.writeString(inventory.storeId()).writeVarLong(inventory.metadataVersion());
    inventory.ids().writeTo(inventory.partition().writeTo(writer));
    writer.writeByte(inventory.integrity().getCode());
  }

  private static Inventory readInventory(ByteReader reader) {
    return new Inventory(
        reader.readString(),
        reader.readVarLong(),
        PartitionKey.readFrom(reader),
        EntryIds.readFrom(reader),
        StoreIntegrity.decodeValue(reader.readByte()));
  }

  private static StoreMessage readMessage(ByteReader reader, Supplier<List<Entry>> entries) {
    int type = reader.readByte();
    return switch (type) {
      case APPEND ->
          new Append(reader.readLong(), reader.readVarLong(), reader.readByte(), entries.get());
      case APPEND_REPLY ->
          new AppendReply(reader.readLong(), reader.readBoolean(), reader.readLong());
      case SUBSCRIBE ->
          new Subscribe(
              reader.readLong(),
              reader.readVarInt(),
              PartitionKey.readFrom(reader),
              new InputPosition(reader.readLong(), reader.readLong()),
              reader.readLong(),
              reader.readBoolean(),
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              EntryIds.readFrom(reader));
      case UNSUBSCRIBE -> new Unsubscribe(reader.readLong());
      case OFFER ->
          new Offer(
              reader.readLong(),
              reader.readVarInt(),
              reader.readBoolean(),
              EntryIds.readFrom(reader));
      case PUSH ->
          new Push(reader.readLong(), reader.readVarInt(), reader.readVarLong(), entries.get());
      case INVENTORY -> readInventory(reader);
      case RELAYED_INVENTORY ->
          new RelayedInventory(
              reader.readString(),
              reader.readBoolean(),
              reader.readBoolean(),
              readInventory(reader));
      case FETCH ->
          new Fetch(
              reader.readLong(),
              reader.readList(
                  () ->
                      new Gap(
                          PartitionKey.readFrom(reader),
                          reader.readLong(),
                          EntryIds.readFrom(reader))));
      case FETCH_REPLY ->
          new FetchReply(
              reader.readLong(), reader.readBoolean(), reader.readVarInt(), entries.get());
      case USAGE_REQUEST ->
          new UsageRequest(reader.readLong(), reader.readVarLong(), reader.readVarInt());
      case USAGE_REPLY ->
          new UsageReply(
              reader.readLong(), reader.readVarLong(), reader.readList(reader::readVarLong));
      default -> throw new FormatException("store message has unknown type=" + type);
    };
  }

  private static ByteReader copyRange(SharedBuffer buffer, int startIndex, int byteCount) {
    if (byteCount < 0 || byteCount > buffer.getByteCount() - startIndex) {
      throw new FormatException(
          "fieldBytes=%d exceeds the message of %d bytes"
              .formatted(byteCount, buffer.getByteCount()));
    }
    byte[] bytes = new byte[byteCount];
    buffer.sliceBytes(startIndex, byteCount).get(bytes);
    return new ByteReader(bytes);
  }

  /** The entries after the fields of a received message. */
  private static final class EntrySection {
    private final SharedBuffer buffer;
    private final int originIndex;
    private int position;

    EntrySection(SharedBuffer buffer, int originIndex) {
      this.buffer = buffer;
      this.originIndex = originIndex;
      position = originIndex;
    }

    /** Reads up to {@code endBytes} from the section's start. */
    List<Entry> readEntries(int endBytes) {
      int endIndex = originIndex + endBytes;
      List<Entry> entries = new ArrayList<>();
      while (position < endIndex) {
        Entry entry = Entry.findEntry(buffer, position, Math.min(endIndex, buffer.getByteCount()));
        if (entry == null) {
          throw new FormatException("entry at position=%d is truncated".formatted(position));
        }
        entries.add(entry);
        position += entry.header().byteCount();
      }
      return entries;
    }
  }
}
