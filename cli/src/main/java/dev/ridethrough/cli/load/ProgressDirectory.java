package dev.ridethrough.cli.load;

import dev.ridethrough.runtime.config.JsonFiles;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The progress files of one job, and of no other of its name, by content ID. */
public record ProgressDirectory(Path path) {
  private static final String PREFIX = "file-";
  private static final String SUFFIX = ".json";

  boolean hasProgress(String contentId) {
    return Files.exists(getFile(contentId));
  }

  Optional<LoadProgress> readProgress(String contentId) {
    return JsonFiles.readFile(getFile(contentId), LoadProgress.FORMAT_VERSION, LoadProgress.class);
  }

  long readModificationMillis(String contentId) throws IOException {
    return Files.getLastModifiedTime(getFile(contentId)).toMillis();
  }

  void writeProgress(String contentId, LoadProgress progress) {
    JsonFiles.writeFile(getFile(contentId), LoadProgress.FORMAT_VERSION, progress);
  }

  Map<String, LoadProgress> readAllProgress() throws IOException {
    Map<String, LoadProgress> progressById = new TreeMap<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(Files.createDirectories(path), PREFIX + "*" + SUFFIX)) {
      for (Path file : files) {
        String name = file.getFileName().toString();
        String contentId = name.substring(PREFIX.length(), name.length() - SUFFIX.length());
        readProgress(contentId).ifPresent(progress -> progressById.put(contentId, progress));
      }
    }
    return progressById;
  }

  LongSet readSampleHashes() throws IOException {
    LongSet hashes = new LongOpenHashSet();
    for (LoadProgress progress : readAllProgress().values()) {
      if (progress.fingerprint() != null) {
        hashes.addAll(progress.fingerprint().sampleHashes());
      }
    }
    return hashes;
  }

  FileChannel openLockFile(String contentId) throws IOException {
    return FileChannel.open(
        Files.createDirectories(path).resolve(PREFIX + contentId + ".lock"),
        StandardOpenOption.CREATE,
        StandardOpenOption.WRITE);
  }

  private Path getFile(String contentId) {
    return path.resolve(PREFIX + contentId + SUFFIX);
  }
}
