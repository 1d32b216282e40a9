package dev.ridethrough.cli.load;

import dev.ridethrough.runtime.config.JsonFiles;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The progress files of one job, and of no other of its name, by content ID. */
public record ProgressDirectory(Path path) {
  private static final String PREFIX = "file-";
  private static final String SUFFIX = ".json";
  private static final String HASH_SUFFIX = ".hashes";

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

  /** The ID comes from the job, so it is encoded to stay within this directory. */
  HashFile getHashFile(String producerId) {
    return new HashFile(
        path.resolve(URLEncoder.encode(producerId, StandardCharsets.UTF_8) + HASH_SUFFIX));
  }

  Set<String> listHashFileIds() throws IOException {
    Set<String> producerIds = new HashSet<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path, PREFIX + "*" + HASH_SUFFIX)) {
      files.forEach(
          file -> producerIds.add(file.getFileName().toString().replace(HASH_SUFFIX, "")));
    }
    return producerIds;
  }

  void deleteHashFile(String producerId) throws IOException {
    Files.deleteIfExists(getHashFile(producerId).path());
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
