/**
 * The watermark and Kafka source rules of ledger versions 1, 2 and 5, whose entries carry no
 * decisions. Frozen: any change alters the outcome of stored entries. The classes therefore share
 * no heuristic with the package {@code watermark}, which documents their successors.
 */
package dev.ridethrough.gateway.legacy;
