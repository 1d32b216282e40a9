package dev.ridethrough.core.control;

import dev.ridethrough.core.control.ControlRecord.JobProgress;
import dev.ridethrough.core.control.ControlRecord.PartitionsReady;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The jobs of a {@link ClusterState}. It applies each record to the layouts that it concerns. */
final class JobTable {
  private final Map<UUID, JobState> jobs = new LinkedHashMap<>();
  private final Map<UUID, JobState> layoutsById = new HashMap<>();
  private final LongSupplier nextVersion;
  private List<JobState> jobList = List.of();
  private List<JobState> layoutList = List.of();

  /** {@code nextVersion} returns the cluster's version after the record that is being applied. */
  JobTable(LongSupplier nextVersion) {
    this.nextVersion = nextVersion;
  }

  List<JobState> listJobs() {
    return jobList;
  }

  List<JobState> listLayouts() {
    return layoutList;
  }

  @Nullable JobState findJob(UUID jobId) {
    return jobs.get(jobId);
  }

  @Nullable JobState findLayout(UUID layoutId) {
    return layoutsById.get(layoutId);
  }

  void addJob(JobState job) {
    jobs.put(job.getId(), job);
    indexJobs();
  }

  @Nullable JobState removeJob(UUID jobId) {
    JobState job = jobs.remove(jobId);
    indexJobs();
    return job;
  }

  void setJobs(List<JobState> newJobs) {
    jobs.clear();
    newJobs.forEach(job -> jobs.put(job.getId(), job));
    indexJobs();
  }

  void updateJob(UUID jobId, Consumer<JobState> update) {
    JobState job = jobs.get(jobId);
    if (job != null) {
      job.listLayouts().forEach(update);
      job.setChangeVersion(nextVersion.getAsLong());
    }
  }

  void updateLayout(UUID layoutId, Consumer<JobState> update) {
    if (layoutsById.get(layoutId) instanceof JobState layout) {
      updateJob(
          layout.getId(),
          each -> {
            if (each == layout) {
              update.accept(layout);
            }
          });
    }
  }

  void applyUpdate(ControlRecord.JobUpdated update, Placement placement) {
    if (jobs.get(update.jobId()) instanceof JobState job
        && job.applyUpdate(update) instanceof JobState added) {
      placement.rebalanceJob(added);
      indexJobs();
    }
  }

  /** A report of oversized windows concerns the root of one layout, and finishes no window. */
  void applyProgress(JobProgress progress) {
    if (progress.oversized() == null) {
      updateJob(progress.jobId(), job -> job.getProgress().applyProgress(progress));
    } else if (layoutsById.get(progress.jobId()) instanceof JobState layout) {
      JobProgress withoutReport = new JobProgress(progress.jobId(), progress.finishedEnds());
      updateJob(
          layout.getId(),
          job -> job.getProgress().applyProgress(job == layout ? progress : withoutReport));
    }
  }

  void markReady(PartitionsReady ready, Placement placement) {
    updateLayout(ready.jobId(), layout -> placement.markReady(layout, ready));
    if (layoutsById.get(ready.jobId()) instanceof JobState layout
        && Objects.requireNonNull(jobs.get(layout.getId())).retirePreviousLayout()) {
      indexJobs();
    }
  }

  private void indexJobs() {
    jobList = List.copyOf(jobs.values());
    layoutList = jobList.stream().flatMap(job -> job.listLayouts().stream()).toList();
    layoutsById.clear();
    layoutList.forEach(layout -> layoutsById.put(layout.getLayoutId(), layout));
  }
}
