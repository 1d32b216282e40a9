package dev.ridethrough.worker.merge;

import dev.ridethrough.core.expression.TableReader;
import dev.ridethrough.core.plan.QueryPlan;
import dev.ridethrough.core.result.WindowResult;
import dev.ridethrough.worker.execution.BuildBudget;
import dev.ridethrough.worker.execution.ResultBuilder;
import dev.ridethrough.worker.execution.ResultTables;
import dev.ridethrough.worker.memory.BuildMemory;
import dev.ridethrough.worker.memory.JobMemory;
import dev.ridethrough.worker.state.partial.PartialMerger;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a result that may be discarded: an early one, or that of a rehearsal. It reads no table.
 */
public final class SpeculativeBuild {
  /** An early result counts with its estimate, so it must not exceed that by much. */
  private static final long MAX_UNESTIMATED_BYTES = 1 << 20;

  private SpeculativeBuild() {}

  /** Returns null unless the build fits one step of the event loop, and half of the free memory. */
  public static @Nullable WindowResult tryBuildResult(
      QueryPlan query,
      int queryIndex,
      long endMillis,
      List<@Nullable PartialMerger> mergers,
      boolean isExact,
      JobMemory memory) {
    long byteCount = BuildEstimator.estimateBytes(query, mergers, isExact);
    if (!QueryAssembler.isInline(query, mergers, byteCount) || !memory.hasRoom(2 * byteCount)) {
      return null;
    }
    long excludedBytes = Math.max(2 * byteCount, memory.getFreeBytes() - MAX_UNESTIMATED_BYTES);
    try (BuildMemory buildMemory = memory.createBuildMemory(excludedBytes)) {
      long outputBytes = BuildEstimator.estimateOutputBytes(query, mergers, _ -> 0);
      Supplier<WindowResult> builder =
          () ->
              new ResultBuilder(query, queryIndex)
                  .buildResult(endMillis, 0, isExact, QueryAssembler.buildTables(query, mergers));
      return BuildEstimator.createBudget(query, mergers, isExact, buildMemory, outputBytes)
          .runBuild(() -> ResultTables.buildWithTables(TableReader.EMPTY, builder));
    } catch (BuildBudget.LimitExceededException _) {
      return null;
    }
  }
}
