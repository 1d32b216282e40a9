package dev.ridethrough.broker.store;

import dev.ridethrough.core.codec.FormatException;
import dev.ridethrough.core.node.Disk;
import dev.ridethrough.core.node.Log;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The stored format. A segment holds entries of any partitions, each after the segment's marker: a
 * random number, by which a scan finds the next entry after damage, and which no record's author
 * knows. The version and the marker are in the file name, so no byte of a file is critical to more
 * than one entry. An index file repeats the headers, so that a start need not scan the segment.
 *
 * <p>The first entry after each sync has the marker's complement. Damage before such an entry is
 * thus corruption, and not a torn write.
 */
record SegmentFile(long number, long marker, int version) {
  static final int MARKER_BYTES = Long.BYTES;

  /** Version 1 has no {@link RaftPositionMarker}s, and version 2 no complemented markers. */
  private static final int VERSION = 3;

  private static final Pattern NAME =
      Pattern.compile("(\\p{XDigit}{16})-(\\p{XDigit}{16})\\.v(\\d{1,9})\\.(?:segment|index)");
  private static final ThreadLocal<ByteBuffer> SCAN_BUFFER =
      ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(3 << 20));
  private static final int INDEX_ROW_BYTES = EntryHeader.BYTES + Integer.BYTES;

  /** An entry's header, and the position of that header in the segment. */
  record Row(EntryHeader header, int position) {}

  /**
   * The intact entries within the first {@code byteCount} bytes of a segment.
   *
   * @param corruptRangeCount the damaged ranges that a scan has found in synced bytes
   */
  record Content(List<Row> rows, int byteCount, int corruptRangeCount) {
    Content(List<Row> rows, int byteCount) {
      this(rows, byteCount, 0);
    }

    int countDamagedBytes() {
      return byteCount
          - rows.stream().mapToInt(row -> MARKER_BYTES + row.header().byteCount()).sum();
    }
  }

  SegmentFile(long number, long marker) {
    this(number, marker, VERSION);
  }

  /** Returns the segments of which a file exists, newest first. */
  static List<SegmentFile> listSegments(Disk disk) throws IOException {
    Set<SegmentFile> files = new LinkedHashSet<>();
    for (String name : disk.listFiles().reversed()) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        int version = Integer.parseInt(matcher.group(3));
        if (version < 1 || version > VERSION) {
          throw new FormatException(
              "file=%s has version=%s, expected 1 to %d"
                  .formatted(name, matcher.group(3), VERSION));
        }
        files.add(
            new SegmentFile(
                HexFormat.fromHexDigitsToLong(matcher.group(1)),
                HexFormat.fromHexDigitsToLong(matcher.group(2)),
                version));
      }
    }
    return List.copyOf(files);
  }

  boolean hasPositionMarkers() {
    return version > 1;
  }

  String getName() {
    return formatName("segment");
  }

  /**
   * Writes {@code entries} from {@code position} on, and syncs them. All earlier bytes must be
   * synced.
   */
  void writeEntries(Disk disk, int position, List<Entry> entries) throws IOException {

    List<ByteBuffer> sources = new ArrayList<>(2 * entries.size());
    for (Entry entry : entries) {
      boolean followsSync = sources.isEmpty() && version > 2;
      sources.add(ByteBuffer.allocate(MARKER_BYTES).putLong(0, followsSync ? ~marker : marker));
      sources.add(entry.wrapBytes());
    }
    disk.writeAndSync(getName(), position, sources);
  }

  /** Returns the entries at {@code locations} that are intact. */
  Map<StoredEntry, Entry> readEntries(Disk disk, List<StoredEntry> locations) throws IOException {
    return readEntries(
        disk, locations, SharedBuffer.wrapArray(new byte[StoredEntry.sumBytes(locations)]), 0);
  }

  /** Reads them into {@code target}, one after another from {@code startIndex} on. */
  Map<StoredEntry, Entry> readEntries(
      Disk disk, List<StoredEntry> locations, SharedBuffer target, int startIndex)
      throws IOException {
    int nextIndex = startIndex;
    Map<StoredEntry, Entry> entries = new HashMap<>();
    Map<Long, ByteBuffer> targets = new TreeMap<>();
    for (StoredEntry location : locations) {
      Entry entry = new Entry(location.header(), target, nextIndex);
      nextIndex += location.header().byteCount();
      entries.put(location, entry);
      targets.put((long) location.position(), entry.wrapBytes());
    }
    disk.readRanges(getName(), targets);
    // After a short read, a pooled buffer may still hold an earlier copy of the entry.
    entries
        .entrySet()
        .removeIf(
            read ->
                Objects.requireNonNull(targets.get((long) read.getKey().position())).hasRemaining()
                    || !read.getValue().isIntact()
                    || !EntryHeader.readFrom(read.getValue().wrapBytes())
                        .equals(read.getKey().header()));
    return entries;
  }

  /** Returns the durable content, from the index file if that is intact. */
  Content loadContent(Disk disk) throws IOException {
    Content content = readIndex(disk);
    if (content == null) {
      content = recoverContent(disk);
      writeIndex(disk, content);
    }
    return content;
  }

  /**
   * Scans the whole segment, and makes its entries durable. It writes them again, because a failed
   * sync leaves pages in the cache that no later sync writes.
   */
  Content recoverContent(Disk disk) throws IOException {
    try {
      Content content = scanContent(disk, Math.toIntExact(disk.getFileSize(getName())), true);
      disk.syncFile(getName());
      return content;
    } catch (NoSuchFileException _) {
      return new Content(List.of(), 0);
    }
  }

  /** Reads and verifies the first {@code byteCount} bytes. */
  Content scanContent(Disk disk, int byteCount) throws IOException {
    return scanContent(disk, byteCount, false);
  }

  private Content scanContent(Disk disk, int byteCount, boolean rewritesEntries)
      throws IOException {
    List<Row> rows = new ArrayList<>();
    ByteBuffer buffer = SCAN_BUFFER.get().limit(0);
    SharedBuffer entryBuffer = new SharedBuffer(buffer, null);
    int bufferPosition = 0;
    int intactEndPosition = 0;
    int damagedRangeCount = 0;
    int corruptRangeCount = 0;
    boolean isLastRead = false;
    while (!isLastRead) {
      bufferPosition += buffer.position();
      buffer.compact().limit(Math.min(buffer.capacity(), byteCount - bufferPosition));
      disk.readBytes(getName(), bufferPosition + buffer.position(), buffer);
      isLastRead = buffer.hasRemaining() || bufferPosition + buffer.limit() == byteCount;
      buffer.flip();
      List<ByteBuffer> intactRanges = new ArrayList<>();
      while (buffer.remaining() > MARKER_BYTES + (isLastRead ? 0 : Entry.MAX_BYTES)) {
        int index = buffer.position();
        long foundMarker = buffer.getLong(index);
        Entry entry =
            foundMarker == marker || foundMarker == ~marker
                ? Entry.findEntry(entryBuffer, index + MARKER_BYTES, buffer.limit())
                : null;
        if (entry != null && entry.isIntact()) {
          damagedRangeCount += bufferPosition + index == intactEndPosition ? 0 : 1;
          corruptRangeCount = foundMarker == marker ? corruptRangeCount : damagedRangeCount;
          rows.add(new Row(entry.header(), bufferPosition + entry.startIndex()));
          buffer.position(entry.startIndex() + entry.header().byteCount());
          intactEndPosition = bufferPosition + buffer.position();
          if (intactRanges.isEmpty() || intactRanges.getLast().limit() != index) {
            intactRanges.add(buffer.duplicate().position(index));
          }
          intactRanges.getLast().limit(buffer.position());
        } else {
          buffer.position(index + 1);
        }
      }
      if (rewritesEntries) {
        for (ByteBuffer range : intactRanges) {
          disk.writeBytes(getName(), bufferPosition + range.position(), range);
        }
      }
    }
    return new Content(rows, byteCount, corruptRangeCount);
  }

  /**
   * Returns whether it succeeded. The index is expendable, but a start after a power loss would
   * rewrite each segment whose index was not synced, before it serves any reader.
   */
  boolean writeIndex(Disk disk, Content content) {
    ByteBuffer target =
        ByteBuffer.allocate(
            content.rows().size() * INDEX_ROW_BYTES + MARKER_BYTES + 2 * Integer.BYTES);
    target.putLong(marker).putInt(content.byteCount());
    content.rows().forEach(row -> row.header().writeTo(target).putInt(row.position()));
    target.putInt(Entry.computeChecksum(target.slice(0, target.position())));
    try {
      disk.deleteFile(formatName("index"));
      disk.writeAndSync(formatName("index"), 0, List.of(target.flip()));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  /** Takes over the file of {@code spare}, whose content is invisible under the new marker. */
  void reuseFile(Disk disk, SegmentFile spare) throws IOException {
    disk.deleteFile(spare.formatName("index"));
    disk.renameFile(spare.getName(), getName());
  }

  void deleteFiles(Disk disk) throws IOException {
    disk.deleteFile(formatName("index"));
    disk.deleteFile(getName());
  }

  /** Returns null if the index is missing or damaged, or the segment is truncated. */
  private @Nullable Content readIndex(Disk disk) {
    try {
      long indexBytes = disk.getFileSize(formatName("index"));
      if (indexBytes % INDEX_ROW_BYTES != MARKER_BYTES + 2 * Integer.BYTES
          || indexBytes > Log.MAX_SEGMENT_BYTES) {
        return null;
      }
      ByteBuffer source = ByteBuffer.allocate((int) indexBytes);
      disk.readBytes(formatName("index"), 0, source);
      int checkedBytes = source.clear().capacity() - Integer.BYTES;
      if (Entry.computeChecksum(source.slice(0, checkedBytes)) != source.getInt(checkedBytes)
          || source.getLong() != marker) {
        return null;
      }
      int byteCount = source.getInt();
      List<Row> rows = new ArrayList<>();
      while (source.position() < checkedBytes) {
        rows.add(new Row(EntryHeader.readFrom(source), source.getInt()));
      }
      return byteCount <= disk.getFileSize(getName()) ? new Content(rows, byteCount) : null;
    } catch (IOException _) {
      return null;
    }
  }

  private String formatName(String suffix) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(number) + "-" + hex.toHexDigits(marker) + ".v" + version + "." + suffix;
  }
}
