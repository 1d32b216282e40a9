package dev.ridethrough.sql;

/** The size of the cluster at submission, from which the default partition counts follow. */
public record ClusterSize(int brokerCount, int workerCount, int jobCount) {
  /** Describes a cluster without jobs. */
  public ClusterSize(int brokerCount, int workerCount) {
    this(brokerCount, workerCount, 0);
  }
}
