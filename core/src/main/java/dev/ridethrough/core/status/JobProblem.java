package dev.ridethrough.core.status;

/**
 * A present reason why a job is degraded. Both texts are written for the job's operator.
 *
 * @param cause what is wrong, with the names and values involved
 * @param remedy what ends the problem, such as a command or a setting
 */
public record JobProblem(Code code, String cause, String remedy) {
  /** Part of the HTTP API in lower case. The command line and dashboard derive a label from it. */
  public enum Code {
    /** Acknowledged blocks are on no replica of the log. */
    MISSING_INPUT,
    /** An earlier release may have lost acknowledged records of some windows. */
    SUSPECT_WINDOWS,
    /** The job's ledger and the control topic have different plans, so the job takes no input. */
    PLAN_CONFLICT,
    /** No worker has the heap to build a window's result. */
    OVERSIZED_WINDOW,
    /** The log accepts no input, and none of its input can be released. */
    LOG_FULL,
    /** Closed windows get no results until earlier ones expire from the gateways' memory. */
    RESULT_INDEX_FULL,
    /** The brokers store a live job's input more slowly than it arrives. */
    LOG_SLOW,
    /** More brokers of a partition are down than the fault tolerance, so no recovery can end. */
    BROKERS_DOWN,
    /** The Kafka source cannot be read. */
    SOURCE_ERROR,
    /** The Kafka source has stopped at a discontinuity. */
    SOURCE_PAUSED,
    /** The Kafka sink is not being written. */
    SINK_ERROR,
    /** A table has not read its Kafka topic up to the end at its start. */
    TABLE_LOADING,
    /** A table's Kafka topic cannot be read. */
    TABLE_ERROR
  }
}
