package dev.ridethrough.runtime.result;

import dev.ridethrough.gateway.serving.ResultService;
import dev.ridethrough.gateway.serving.ServedResult;
import dev.ridethrough.runtime.node.AgentCaller;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;

/** Returns the records of one version by fragment index, and blocks if they are not cached. */
public final class RecordLoader implements IntFunction<byte[]> {
  public static final Duration READ_TIMEOUT = Duration.ofSeconds(15);

  /** With two, the rendering of a segment does not wait for the log while it holds its buffers. */
  private static final int HELD_RECORD_COUNT = 2;

  private final AgentCaller caller;
  private final ResultService results;
  private final ServedResult result;
  private List<byte[]> records = List.of();
  private int firstIndex;

  public RecordLoader(AgentCaller caller, ResultService results, ServedResult result) {
    this.caller = caller;
    this.results = results;
    this.result = result;
  }

  @Override
  public byte[] apply(int index) {
    if (index < firstIndex || index >= firstIndex + records.size()) {
      List<byte[]> loaded = results.findCachedRecords(result, index, HELD_RECORD_COUNT);
      if (loaded == null) {
        loaded =
            caller.callAgent(
                READ_TIMEOUT, callback -> results.readRecords(result, index, callback));
      }
      records = loaded.stream().limit(HELD_RECORD_COUNT).toList();
      firstIndex = index;
    }
    return records.get(index - firstIndex);
  }
}
