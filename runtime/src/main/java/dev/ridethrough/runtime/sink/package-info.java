/**
 * The Kafka sink, which one gateway runs for each job. docs/kafka.md has its messages.
 *
 * <ul>
 *   <li>No message of a cancelled job follows one of a job that is submitted later. Before its
 *       first write, a job fences the transactional IDs of the cluster's last 4,096 cancelled or
 *       refused jobs. It skips those that it may not use, so that needs no further ACL.
 *   <li>A ranking that alone exceeds 1 MiB continues in the next part, as a group with the same
 *       {@code key}. If the topic refuses a message as too large, the writer aborts the transaction
 *       and halves its message size, down to 2 KiB. A repeat starts at {@code part} 0.
 *   <li>A transaction may take 30 s, or the {@code transaction.timeout.ms} of the properties file.
 *       After one has failed late, the writer allows four times as long, up to 15 minutes.
 *   <li>A gateway that cannot open the topic, or fails twice in a row, passes the sink to the next
 *       gateway, until one can write.
 * </ul>
 */
package dev.ridethrough.runtime.sink;
