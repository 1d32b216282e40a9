package dev.ridethrough.runtime.api.view;

import dev.ridethrough.core.plan.JobChange;
import dev.ridethrough.core.plan.JobPlan;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One update of a job, in its status and in the reply to the update. */
public record UpdateView(int version, Instant appliedAt, List<ChangeView> changes) {
  /** {@link JobChange.Kind} says what {@code effectiveAt} means. */
  record ChangeView(
      JobChange.Kind kind,
      @Nullable String name,
      @Nullable String previousValue,
      @Nullable String value,
      Instant effectiveAt) {
    static ChangeView fromChange(JobChange change) {
      return new ChangeView(
          change.kind(),
          change.subject(),
          change.previousValue(),
          change.value(),
          Instant.ofEpochMilli(change.effectiveMillis()));
    }
  }

  /** Returns the latest updates, oldest first. */
  public static List<UpdateView> listUpdates(JobPlan plan) {
    return plan.history().updates().stream()
        .map(
            update ->
                new UpdateView(
                    update.version(),
                    Instant.ofEpochMilli(update.appliedAtMillis()),
                    update.changes().stream().map(ChangeView::fromChange).toList()))
        .toList();
  }
}
