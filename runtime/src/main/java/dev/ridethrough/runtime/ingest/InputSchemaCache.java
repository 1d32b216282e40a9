package dev.ridethrough.runtime.ingest;

import dev.ridethrough.core.plan.JobPlan;
import dev.ridethrough.formats.InputSchema;
import java.lang.ref.WeakReference;
import java.util.concurrent.atomic.AtomicReferenceArray;

/** The schemas of recent plans. Deriving one costs as much as parsing 100,000 rows of Arrow. */
final class InputSchemaCache {
  private static final int SLOT_COUNT = 512;

  private record Entry(WeakReference<JobPlan> plan, InputSchema schema) {}

  private final AtomicReferenceArray<Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);

  /** Thread-safe. It compares plans by identity, since their hash would cost as much. */
  InputSchema getSchema(JobPlan plan) {
    int slot = Math.floorMod(System.identityHashCode(plan), SLOT_COUNT);
    Entry entry = entries.get(slot);
    if (entry == null || !entry.plan.refersTo(plan)) {
      entry = new Entry(new WeakReference<>(plan), InputSchema.fromPlan(plan));
      entries.set(slot, entry);
    }
    return entry.schema;
  }
}
