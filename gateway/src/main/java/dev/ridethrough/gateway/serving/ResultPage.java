package dev.ridethrough.gateway.serving;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Current versions, oldest window first.
 *
 * @param nextEndMillis the window end at which the next page begins; null on the last page
 */
public record ResultPage(List<ServedResult> results, @Nullable Long nextEndMillis) {}
