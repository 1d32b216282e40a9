package dev.ridethrough.verification.cluster;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One entry of cluster.json. {@code pid} is 0 if the entry has none, and changes on a restart. */
public record Node(
    String id, Role role, String rack, long pid, URI url, Path dataDirectory, int threadCount) {
  static Node parseNode(JsonNode json) {
    return new Node(
        json.get("id").asString(),
        Role.valueOf(json.get("role").asString().toUpperCase(Locale.ROOT)),
        json.get("rack").asString(),
        json.path("pid").asLong(0),
        URI.create(json.path("url").asString("")),
        Path.of(json.get("data_dir").asString()),
        json.path("thread_count").asInt(1));
  }

  /** Returns the IDs of the cluster members in this process, one for each thread. */
  public List<String> listMemberIds() {
    return IntStream.range(0, threadCount)
        .mapToObj(index -> index == 0 ? id : id + "." + index)
        .toList();
  }

  /** Returns whether the process exists, paused or not. A zombie process counts as dead. */
  public boolean isAlive() {
    return pid > 0 && ProcessHandle.of(pid).isPresent() && !isZombie();
  }

  private boolean isZombie() {
    try {
      String status = Files.readString(Path.of("/proc", Long.toString(pid), "status"));
      // The main thread turns zombie before the other threads have released the sockets.
      return status.contains("State:\tZ") && status.contains("Threads:\t1\n");
    } catch (IOException _) {
      return false;
    }
  }
}
